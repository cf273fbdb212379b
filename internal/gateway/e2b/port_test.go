package e2b

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

func TestAProxiedConnectionEndsOnlyIfNothingIsRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours, sandbox := net.Pipe()
		conn := impatientConn{ours}
		go func() {
			for range 3 {
				time.Sleep(unreadLimit - time.Second)
				_, _ = sandbox.Read(make([]byte, 1))
			}
		}()
		for i := range 4 {
			if _, err := conn.Write([]byte{1}); (err == nil) != (i < 3) {
				t.Errorf("write %d gives %v", i, err)
			}
		}
	})
}
