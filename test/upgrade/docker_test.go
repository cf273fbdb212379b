package upgrade

import (
	"cmp"
	"crypto/rand"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

// useDocker drops a container's capabilities, and starts one again. Below level 4 both are refused by name. It leaves all containers paused.
func useDocker(t *testing.T, c *clustertest.Cluster) {
	status, err := c.Status(t.Context(), true)
	check(t, err)
	post := func(path, body string, needs level.Level) {
		t.Helper()
		url := c.URL + api.DockerPath + api.DockerToken(c.Key) + "/containers/" + path
		req, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(cmp.Or(body, "{}")))
		check(t, err)
		res, err := http.DefaultClient.Do(req)
		check(t, err)
		defer res.Body.Close()
		said, err := io.ReadAll(res.Body)
		check(t, err)
		tooLow := level.Level(status.Level) < needs
		if failed := res.StatusCode >= http.StatusMultipleChoices; failed != tooLow || tooLow && !strings.Contains(string(said), "raise-level") {
			t.Errorf("at level %d, %s gives %s: %s", status.Level, path, res.Status, said)
		}
	}
	name := rand.Text()
	post("create", `{"Image": "base", "Cmd": ["true"], "HostConfig": {"CapDrop": ["ALL"]}}`, level.Four)
	post("create?name="+name, `{"Image": "base", "Cmd": ["sleep", "1h"], "HostConfig": {"ShmSize": 1000000}}`, level.Oldest)
	post(name+"/start", "", level.Oldest)
	post(name+"/restart", "", level.Four)
	post(name+"/kill", "", level.Oldest)
	post(name+"/start", "", level.Four)
	_, err = c.Pause(t.Context(), client.Batch{Labels: map[string]string{api.DockerMark: "1"}})
	check(t, err)
}
