fetch() {
	pypi_source pexpect 4.9.0
	pypi_install ptyprocess==0.7.0
}

run() { run_pytest tests; }
