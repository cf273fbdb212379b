fetch() { pypi_install psutil==6.1.1; }

run() {
	cd .packages/psutil/tests
	ln -s ../.. .packages
	run_pytest --import-mode importlib --ignore test_memleaks.py .
}
