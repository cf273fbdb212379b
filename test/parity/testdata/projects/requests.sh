fetch() {
	pypi_source requests 2.32.3
	pypi_install certifi==2024.12.14 charset-normalizer==3.4.1 idna==3.10 urllib3==2.3.0 PySocks==1.7.1 \
		pytest-httpbin==2.1.0 httpbin==0.10.2 flask==3.1.0 werkzeug==3.1.3 jinja2==3.1.5 markupsafe==3.0.2 itsdangerous==2.2.0 \
		click==8.1.8 blinker==1.9.0 decorator==5.1.1 six==1.17.0 brotlicffi==1.1.0.0 flasgger==0.9.7.1 PyYAML==6.0.2 mistune==3.1.0 \
		jsonschema==4.17.3 attrs==24.3.0 pyrsistent==0.20.0 trustme==1.2.1 cryptography==44.0.0 cffi==1.17.1 pycparser==2.22
}

run() { run_pytest tests; }
