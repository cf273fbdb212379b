package e2b

import (
	"net/http"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestATokenLastsAsLongAsItsClientsKey(t *testing.T) {
	during, after := &Handler{keys: []string{"old", "new"}}, &Handler{keys: []string{"new"}}
	for key, lasts := range map[string]bool{"old": false, "new": true} {
		r := &http.Request{Header: http.Header{}}
		r.Header.Set(api.KeyHeader, key)
		token := during.token(r, forEnvd, grant{"box", 1})
		if _, ok := during.checkToken(forEnvd, "box", token); !ok {
			t.Errorf("a token made with the %s key is refused while both are known", key)
		}
		if _, ok := after.checkToken(forEnvd, "box", token); ok != lasts {
			t.Errorf("once the old key is gone, it is %t that a token made with the %s one is valid", ok, key)
		}
	}
}
