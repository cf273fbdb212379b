package wire

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// The files of a key directory. Only the one that Generate makes has an AuthorityFile.
const (
	CAFile        = "ca.pem"
	CertFile      = "cert.pem"
	KeyFile       = "key.pem"
	APIKeyFile    = "api-keys"
	AuthorityFile = "authority-key.pem"
)

// memberName is the name that roles verify in each other's certificate. What
// matters between roles is membership of the cluster, not an address, so a new
// host needs no certificate of its own.
const memberName = "member.forkyard.internal"

// A Role is what a certificate lets its holder act as.
type Role string

// The roles. A certificate may be for several.
const (
	Gateway Role = "gateway"
	Janitor Role = "janitor"
	Host    Role = "host"
	Etcd    Role = "etcd"
)

// Roles lists them all.
var Roles = []Role{Gateway, Janitor, Host, Etcd}

// name is how a certificate says that it is for r. It is a DNS name, so that etcd can check it too.
func (r Role) name() string { return string(r) + ".forkyard.internal" }

func hasRole(cert *x509.Certificate, roles ...Role) bool {
	return slices.ContainsFunc(roles, func(r Role) bool { return slices.Contains(cert.DNSNames, r.name()) })
}

// Keys are one machine's secrets. A nil *Keys means no authentication at all.
type Keys struct {
	// APIKeys are the keys that public calls may carry, one a line in their file.
	APIKeys []string

	cert  tls.Certificate
	roots *x509.CertPool
}

// Load reads a key directory. Only gateways need its API keys.
func Load(dir string) (*Keys, error) {
	var files [3][]byte
	for i, name := range []string{CertFile, KeyFile, CAFile} {
		var err error
		if files[i], err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return nil, fmt.Errorf("%w (`forkyard keygen` makes the keys)", err)
		}
	}
	keys, err := ParseKeys(files[2], files[0], files[1])
	if err != nil {
		return nil, fmt.Errorf("%s: %w (`forkyard keygen` makes the keys)", dir, err)
	}
	lines, err := os.ReadFile(filepath.Join(dir, APIKeyFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if keys.APIKeys, err = parseAPIKeys(lines); err != nil {
		return nil, fmt.Errorf("%s: %w", filepath.Join(dir, APIKeyFile), err)
	}
	return keys, nil
}

// ParseKeys takes the contents of a key directory's files, but for its API keys.
func ParseKeys(ca, cert, key []byte) (*Keys, error) {
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return nil, err
	}
	keys := &Keys{cert: pair, roots: x509.NewCertPool()}
	if !keys.roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no certificate", CAFile)
	}
	return keys, nil
}

// apiKeyForm takes hex and base64, at a length that no note of one word has.
var apiKeyForm = regexp.MustCompile(`^[\w+/=-]{32,}$`)

// parseAPIKeys refuses what may be a comment, which must never pass for a key. Its error quotes nothing.
func parseAPIKeys(file []byte) (keys []string, err error) {
	for i, line := range strings.Split(string(file), "\n") {
		words := strings.Fields(line)
		if len(words) > 1 || len(words) == 1 && (!apiKeyForm.MatchString(words[0]) || strings.HasPrefix(words[0], "//")) {
			return nil, fmt.Errorf("line %d is not one key of 32 or more letters and digits, as `forkyard keygen api-key` makes; "+
				"the file has no comments, so delete a key to revoke it", i+1)
		}
		keys = append(keys, words...)
	}
	return keys, nil
}

// Check says why other roles would not accept k as role's, or returns nil.
func (k *Keys) Check(role Role) error {
	if !hasRole(k.cert.Leaf, role) {
		return fmt.Errorf("its %s is not for a %s; `forkyard keygen issue --role %[2]s` makes one", CertFile, role)
	}
	if _, err := k.cert.Leaf.Verify(x509.VerifyOptions{Roots: k.roots}); err != nil {
		return fmt.Errorf("its %s does not pass its own %s: %w", CertFile, CAFile, err)
	}
	return nil
}

// Mutual returns the TLS settings for either end of a connection between roles. It returns nil for nil Keys.
func (k *Keys) Mutual() *tls.Config {
	if k == nil {
		return nil
	}
	config := k.Public()
	config.RootCAs, config.ServerName = k.roots, memberName
	config.ClientCAs, config.ClientAuth = k.roots, tls.RequireAndVerifyClientCert
	return config
}

// ToEtcd is Mutual for a connection to etcd, which no other role can then pose as.
func (k *Keys) ToEtcd() *tls.Config {
	config := k.Mutual()
	if config != nil {
		config.ServerName = Etcd.name()
	}
	return config
}

// Public returns the TLS settings of a port whose callers have no certificate.
func (k *Keys) Public() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{k.cert}}
}

// Admit lets only callers with one of those roles reach handler, which must be served under Mutual.
func (k *Keys) Admit(handler http.Handler, roles ...Role) http.Handler {
	if k == nil {
		return handler
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.TLS == nil || len(r.TLS.PeerCertificates) == 0 || !hasRole(r.TLS.PeerCertificates[0], roles...) {
			http.Error(w, fmt.Sprintf("only the key of one of %v may make this call", roles), http.StatusUnauthorized)
			return
		}
		handler.ServeHTTP(w, r)
	})
}
