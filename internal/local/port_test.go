package local

import (
	"net"
	"testing"
)

// Among this many ports that were picked and let go, two would be the same.
func TestAReservedPortIsForTheGatewayAlone(t *testing.T) {
	taken := map[string]bool{}
	for range 500 {
		port, err := reserve("127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		defer port.Close()
		if taken[port.address] {
			t.Fatalf("%s was given out twice", port.address)
		}
		taken[port.address] = true
		if _, err := reserve(port.address); err == nil { // MN-1
			t.Fatal("a port was reserved twice")
		}
		gateway, err := net.Listen("tcp", port.address)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := reserve(port.address); err == nil {
			t.Fatal("a port that is listened on was reserved")
		}
		gateway.Close()
	}
}
