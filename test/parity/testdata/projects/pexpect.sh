fetch() {
	pypi_source pexpect 4.9.0
	pypi_install ptyprocess==0.7.0
}

# Those left out never end if a client's read happens to fall between the server's two writes.
run() { run_pytest tests -k 'not (test_socket and interrupt)'; }
