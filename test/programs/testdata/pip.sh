pip -q install --no-index --no-compile --ignore-installed --target site /usr/share/python-wheels/{pip,setuptools}-*.whl
digest site
