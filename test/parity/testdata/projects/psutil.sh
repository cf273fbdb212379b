fetch() { pypi_install psutil==6.1.1; }

run() {
	cd .packages/psutil/tests
	ln -s ../.. .packages
	if $LONG; then
		run_pytest --import-mode importlib --ignore test_memleaks.py .
	else
		run_pytest --import-mode importlib test_connections.py test_unicode.py
	fi
}
