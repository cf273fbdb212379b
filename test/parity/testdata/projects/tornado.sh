fetch() {
	pypi_source tornado 6.4.2
	pypi_install
}

run() {
	if $LONG; then
		run_pytest tornado/test/*_test.py
	else
		run_pytest tornado/test/{httpserver,iostream,netutil,process,tcpclient,tcpserver}_test.py
	fi
}
