package e2b

import (
	"net"
	"net/http"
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

func TestOnlyOurSecretsAreKeptFromAPort(t *testing.T) {
	h, token := &Handler{keys: []string{"key"}}, tokenUntil(1, "key", forEnvd, "sb-1")
	for _, name := range []string{"X-Api-Key", "X-Access-Token", "Authorization"} {
		for value, passes := range map[string]bool{"key": false, "Bearer key": false, "other,key": false, "bearer " + token: false, token: false, "the program's": true} {
			header := http.Header{name: {"first", value}}
			if h.removeSecrets(header); (len(header) == 1) != passes {
				t.Errorf("%s: %s leaves %v", name, value, header)
			}
		}
	}
}
