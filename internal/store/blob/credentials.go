package blob

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const (
	// renewInterval is the least time between two renewals, and so how often a file of credentials is read.
	renewInterval = 500 * time.Millisecond
	renewTimeout  = 20 * time.Second
)

// authorize returns the credentials that the URL names, or else the environment's, and the transport to use them with.
// A metadata service is asked only for "role".
func (cfg s3Config) authorize(ctx context.Context, transport http.RoundTripper) (*credentials.Credentials, http.RoundTripper, error) {
	var source credentials.Provider
	inEnv, _ := new(credentials.EnvAWS).Retrieve() // it cannot fail
	switch file := os.Getenv("AWS_SHARED_CREDENTIALS_FILE"); {
	case cfg.key != nil:
		return cfg.key, transport, nil
	case cfg.source == "role":
		source = &credentials.IAM{}
	case filepath.IsAbs(cfg.source):
		source = &credentials.FileAWSCredentials{Filename: cfg.source}
	case cfg.source != "":
		return nil, nil, errors.New("the store's credentials= must be role, or the absolute path of a file")
	case inEnv.SessionToken != "":
		return nil, nil, errors.New("AWS_SESSION_TOKEN cannot be renewed, and unsaved work would be lost when it expires; " +
			"add ?credentials=role or ?credentials=/FILE to the store's URL")
	case inEnv.AccessKeyID == "" && file != "":
		source = &credentials.FileAWSCredentials{Filename: file}
	default:
		return credentials.NewEnvAWS(), transport, nil
	}
	value, err := retrieve(ctx, source)
	if err != nil {
		return nil, nil, fmt.Errorf("the store's credentials: %w", err)
	}
	r := &renewer{source: source, value: value, tried: time.Now()}
	return credentials.New(r), retryRenewed{transport, r}, nil
}

// A renewer is a provider that never makes a request wait. It renews its source's credentials in the background, and keeps the last
// good ones while that fails: a file may be half written, or a token service away.
type renewer struct {
	source credentials.Provider

	mu       sync.Mutex
	value    credentials.Value
	fresh    bool // value has not been retrieved yet
	failing  bool
	tried    time.Time
	renewing chan struct{} // nil unless a renewal, which alone may use source, is under way
}

func retrieve(ctx context.Context, source credentials.Provider) (credentials.Value, error) {
	ctx, cancel := context.WithTimeout(ctx, renewTimeout)
	defer cancel()
	value, err := source.RetrieveWithCredContext(&credentials.CredContext{Client: http.DefaultClient, Context: ctx})
	if file, ok := source.(*credentials.FileAWSCredentials); ok && err != nil && !errors.As(err, new(*os.PathError)) {
		return value, fmt.Errorf("%s has no profile that gives any", file.Filename) // the parser's errors quote its lines
	}
	if err == nil && (value.AccessKeyID == "" || value.SecretAccessKey == "") {
		err = errors.New("the key or its secret is empty")
	}
	return value, err
}

func (r *renewer) Retrieve() (credentials.Value, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.fresh = false
	return r.value, nil
}

func (r *renewer) RetrieveWithCredContext(*credentials.CredContext) (credentials.Value, error) {
	return r.Retrieve()
}

// IsExpired is asked before each request.
func (r *renewer) IsExpired() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.renewing == nil && time.Since(r.tried) >= renewInterval && (r.failing || r.source.IsExpired()) {
		r.renewLocked()
	}
	return r.fresh
}

// renewLocked returns a channel that is closed at the end of the renewal under way, or of the next.
func (r *renewer) renewLocked() <-chan struct{} {
	if r.renewing != nil {
		return r.renewing
	}
	r.renewing = make(chan struct{})
	time.AfterFunc(renewInterval-time.Since(r.tried), func() {
		value, err := retrieve(context.Background(), r.source)
		r.mu.Lock()
		defer r.mu.Unlock()
		if err == nil {
			r.value, r.fresh = value, true
		} else if !r.failing {
			slog.Warn("cannot renew the store's credentials, so the last ones stay in use", "err", err)
		}
		close(r.renewing)
		r.failing, r.tried, r.renewing = err != nil, time.Now(), nil
	})
	return r.renewing
}

// supersedes reports whether there are other credentials than those that req was signed with. It renews them first if need be.
func (r *renewer) supersedes(req *http.Request) bool {
	differ := func() bool {
		return req.Header.Get("X-Amz-Security-Token") != r.value.SessionToken ||
			!strings.Contains(req.Header.Get("Authorization"), "Credential="+r.value.AccessKeyID+"/")
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !differ() {
		renewed := r.renewLocked()
		r.mu.Unlock()
		select {
		case <-renewed:
		case <-req.Context().Done():
		}
		r.mu.Lock()
	}
	return differ()
}

// retryRenewed turns the refusal of credentials that have been replaced into a passing failure, so that the call is tried again.
type retryRenewed struct {
	http.RoundTripper
	credentials *renewer
}

func (t retryRenewed) RoundTrip(req *http.Request) (*http.Response, error) {
	res, err := t.RoundTripper.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	switch res.StatusCode {
	case http.StatusBadRequest, http.StatusUnauthorized, http.StatusForbidden: // S3's ExpiredToken is the first
		if t.credentials.supersedes(req) {
			res.Body.Close()
			return nil, errors.New("the store refused credentials that have been renewed since")
		}
	}
	return res, nil
}
