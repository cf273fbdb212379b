package blob

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// withoutAWSVariables keeps a test from the machine's own credentials, and from any service but its own.
func withoutAWSVariables(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
}

// tokenGateway is an endpoint that takes only the session token whose number is in valid.
func tokenGateway(t *testing.T, data []byte, valid *atomic.Int64) string {
	return gateway(t, data, func(w http.ResponseWriter, r *http.Request) bool {
		expired := r.Header.Get("X-Amz-Security-Token") != fmt.Sprint("token", valid.Load())
		if expired {
			http.Error(w, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		}
		return expired
	})
}

func writeToken(t *testing.T, file string, n int64) {
	check(t, os.WriteFile(file, fmt.Appendf(nil, "[default]\r\naws_access_key_id = key%d\r\naws_secret_access_key = hush\r\naws_session_token = token%[1]d\r\n", n), 0o600))
}

func TestAFileOfCredentialsIsReadAgain(t *testing.T) {
	for _, named := range []string{"in the URL", "in a variable"} {
		t.Run(named, func(t *testing.T) {
			withoutAWSVariables(t)
			data, file := randomBytes(1000), filepath.Join(t.TempDir(), "credentials")
			var valid atomic.Int64
			writeToken(t, file, 0)
			url := "s3://" + tokenGateway(t, data, &valid) + "/bucket?tls=0"
			if named == "in the URL" {
				url += "&credentials=" + file
			} else {
				t.Setenv("AWS_SHARED_CREDENTIALS_FILE", file)
			}
			s, err := Open(t.Context(), url)
			check(t, err)

			// No call fails while tokens are replaced under it.
			var done atomic.Bool
			var callers sync.WaitGroup
			for range 8 {
				callers.Go(func() {
					for !done.Load() {
						if err := s.Put(t.Context(), "x", data); err != nil {
							t.Error(err)
							return
						}
						time.Sleep(5 * time.Millisecond)
					}
				})
			}
			for n := int64(1); n <= 2; n++ {
				writeToken(t, file, n)
				valid.Store(n)
				putAndGet(t, s, data, 3)
			}
			// A file that is being written costs nothing either.
			check(t, os.WriteFile(file, []byte("[default]\n"), 0o600))
			time.Sleep(3 * renewInterval)
			putAndGet(t, s, data, 3)
			done.Store(true)
			callers.Wait()

			valid.Store(3)
			if err := Probe(t.Context(), s); Refusal(err) != "ExpiredToken" {
				t.Errorf("with no new token: %v", err)
			}
			writeToken(t, file, 3)
			putAndGet(t, s, data, 1)
		})
	}
}

func TestARolesCredentialsAreRenewedAndAskedForOnlyByName(t *testing.T) {
	withoutAWSVariables(t)
	var valid, asked atomic.Int64
	service := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		asked.Add(1)
		fmt.Fprintf(w, `{"AccessKeyId": "key", "SecretAccessKey": "hush", "Token": "token%d", "Expiration": %q}`,
			valid.Load(), time.Now().Add(time.Hour).Format(time.RFC3339))
	}))
	defer service.Close()
	t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", service.URL)
	data := randomBytes(1000)
	url := "s3://" + tokenGateway(t, data, &valid) + "/bucket?tls=0"
	if _, err := Open(t.Context(), url); err == nil || asked.Load() != 0 {
		t.Fatalf("unasked, it made %d calls for credentials: %v", asked.Load(), err)
	}
	s, err := Open(t.Context(), url+"&credentials=role")
	check(t, err)
	putAndGet(t, s, data, 20)
	valid.Add(1)
	putAndGet(t, s, data, 20)
	if n := asked.Load(); n != 2 {
		t.Errorf("it asked %d times for two tokens", n)
	}
}

func TestCredentialsThatCannotWorkAreRefusedAtTheStart(t *testing.T) {
	withoutAWSVariables(t)
	host, broken := gateway(t, nil, nil), filepath.Join(t.TempDir(), "broken")
	check(t, os.WriteFile(broken, []byte("[default]\nhush\n"), 0o600))
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hush")
	t.Setenv("AWS_SESSION_TOKEN", "hush")
	for url, want := range map[string]string{
		host + "/b?tls=0":                                   "cannot be renewed",
		host + "/b?tls=0&credentials=relative":              "absolute path",
		host + "/b?tls=0&credentials=" + broken:             "no profile",
		host + "/b?tls=0&credentials=" + broken + "-absent": "no such file",
		"k:hush@" + host + "/b?tls=0&credentials=" + broken: "either",
	} {
		if _, err := Open(t.Context(), "s3://"+url); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hush") {
			t.Errorf("%s: got %v, want %q", url, err, want)
		}
	}
}
