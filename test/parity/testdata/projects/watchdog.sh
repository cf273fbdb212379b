fetch() {
	pypi_source watchdog 6.0.0
	pypi_install pytest-timeout==2.3.1 PyYAML==6.0.2
}

run() { run_pytest tests; }
