package client_test

import (
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

func TestAFailureOfTLSIsNoOutage(t *testing.T) {
	private, plain := httptest.NewUnstartedServer(nil), httptest.NewServer(nil)
	private.EnableHTTP2 = true
	private.StartTLS()
	defer private.Close()
	defer plain.Close()
	for cause, url := range map[string]string{
		"unknown authority":  private.URL + "," + private.URL,
		"does not speak TLS": "https://" + plain.Listener.Addr().String(),
	} {
		c, err := client.New(url, "key", client.WithPatience(5*time.Second))
		if err != nil {
			t.Fatal(err)
		}
		if _, err := c.Status(t.Context(), true); api.KindOf(err) != api.Unauthenticated || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want %s", err, cause)
		}
		c.Close()
	}
}
