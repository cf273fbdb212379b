fetch() {
	pypi_source tornado 6.4.2
	pypi_install
}

run() {
	if $LONG; then
		run_pytest tornado/test/*_test.py
	else
		# The short form leaves out what depends on the speed of the machine.
		ASYNC_TEST_TIMEOUT=300 run_pytest -k 'not timeout' tornado/test/{iostream,netutil,tcpclient,tcpserver}_test.py
	fi
}
