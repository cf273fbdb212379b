package client_test

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// New makes no connection.
func TestAKeyLeavesThisMachineInTheClearOnlyIfAskedTo(t *testing.T) {
	for urls, refused := range map[string]bool{
		"http://192.0.2.1:7780": true, "http://127.0.0.1:1,http://gateway.invalid": true, "http://localhost.invalid": true,
		"https://gateway.invalid": false, "http://127.0.0.1:1": false, "http://[::1]:1": false, "http://localhost:1": false,
	} {
		if _, err := client.New(urls, "key"); (api.KindOf(err) == api.Invalid) != refused {
			t.Errorf("%s gives %v", urls, err)
		}
		if _, err := client.New(urls, ""); err != nil {
			t.Errorf("with no key, %s gives %v", urls, err)
		}
		t.Setenv("FORKYARD_URL", urls)
		t.Setenv("FORKYARD_API_KEY", "key")
		t.Setenv("FORKYARD_PLAIN_HTTP", "1")
		if _, err := client.FromEnv(); err != nil {
			t.Errorf("asked for by name, %s gives %v", urls, err)
		}
	}
}
