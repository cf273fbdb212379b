export PATH=/usr/local/go/bin:$PATH GOMAXPROCS=3 GOTOOLCHAIN=local GOFLAGS=-trimpath CGO_ENABLED=0
mkdir -p .config/go/telemetry
echo off >.config/go/telemetry/mode # or a process stays behind to write there
# These packages need no runtime, which takes far longer to compile.
packages='unicode unicode/utf16 math container/list cmp'
go build $packages
go list -export -f '{{.Export}}' $packages | xargs cat | sha256sum
if ((LONG)); then
	echo 'package main; func main() { println("linked") }' >main.go
	go build main.go
	./main
	sha256sum main
fi
