# Python's own tests of what it asks of the kernel. Debian has only the release that goes with its interpreter.
fetch() {
	apt-get download -qq -o APT::Sandbox::User=root "lib$(basename "$(realpath $python)")-testsuite"
	dpkg -x ./*.deb .
	rm ./*.deb
}

run() {
	cp -rn usr /
	$python -m test -j2 --junit-xml /results/cpython.xml test_{asyncio,cmd_line,concurrent_futures,epoll,faulthandler,fcntl,file,fileio} \
		test_{fork1,ftplib,glob,grp,httpservers,io,ioctl,largefile,logging,mailbox,mmap,multiprocessing_fork,openpty,os,pathlib,poll} \
		test_{posix,posixpath,pty,pwd,resource,select,selectors,shutil,signal,socket,socketserver,sqlite3,ssl,stat,subprocess,syslog} \
		test_{tarfile,tempfile,threading,time,uuid,wait3,wait4,zipfile}
}
