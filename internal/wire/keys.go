package wire

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// The files of a key directory.
const (
	CAFile     = "ca.pem"
	CertFile   = "cert.pem"
	KeyFile    = "key.pem"
	APIKeyFile = "api-keys"
)

// memberName is the name that roles verify in each other's certificate. What
// matters between roles is membership of the cluster, not an address, so a new
// host needs no new certificate.
const memberName = "member.forkyard.internal"

// Keys are a cluster's secrets. A nil *Keys means no authentication at all.
type Keys struct {
	// APIKeys are the keys that public calls may carry, one a line in their file.
	APIKeys []string

	cert  tls.Certificate
	roots *x509.CertPool
}

// Generate writes a new key directory. The certificate also covers loopback
// and names, which etcd members and public clients check.
func Generate(dir string, names []string) error {
	if _, err := os.Stat(filepath.Join(dir, APIKeyFile)); err == nil {
		return fmt.Errorf("%s already holds keys", dir)
	}
	ca := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Forkyard cluster"},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}
	caPEM, caKey, err := issue(ca, ca, nil)
	if err != nil {
		return err
	}
	member := &x509.Certificate{
		Subject:     pkix.Name{CommonName: memberName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, name := range append([]string{memberName, "localhost", "127.0.0.1", "::1"}, names...) {
		if ip := net.ParseIP(name); ip != nil {
			member.IPAddresses = append(member.IPAddresses, ip)
		} else {
			member.DNSNames = append(member.DNSNames, name)
		}
	}
	// The authority's key is dropped here, so nobody can add a member later.
	certPEM, key, err := issue(member, ca, caKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	secret := make([]byte, 20)
	rand.Read(secret)

	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	write := func(name string, data []byte) error { return os.WriteFile(filepath.Join(dir, name), data, 0o600) }
	return errors.Join(
		write(CAFile, caPEM),
		write(CertFile, certPEM),
		write(KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})),
		// E2B's SDKs insist on this shape.
		write(APIKeyFile, []byte("e2b_"+hex.EncodeToString(secret)+"\n")),
	)
}

// issue signs cert with signer, or with its own new key if signer is nil.
func issue(cert, parent *x509.Certificate, signer *ecdsa.PrivateKey) ([]byte, *ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if signer == nil {
		signer = key
	}
	// A machine with a wrong clock must not be cut off by its certificate.
	cert.NotBefore, cert.NotAfter = time.Now().AddDate(-1, 0, 0), time.Now().AddDate(10, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, cert, parent, &key.PublicKey, signer)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), key, err
}

// Load reads a key directory. Only gateways need its API keys.
func Load(dir string) (*Keys, error) {
	cert, err := tls.LoadX509KeyPair(filepath.Join(dir, CertFile), filepath.Join(dir, KeyFile))
	if err != nil {
		return nil, fmt.Errorf("%w (`forkyard keygen %s` makes the keys)", err, dir)
	}
	ca, err := os.ReadFile(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	keys := &Keys{cert: cert, roots: x509.NewCertPool()}
	if !keys.roots.AppendCertsFromPEM(ca) {
		return nil, fmt.Errorf("%s holds no certificate", filepath.Join(dir, CAFile))
	}
	lines, err := os.ReadFile(filepath.Join(dir, APIKeyFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	keys.APIKeys = strings.Fields(string(lines))
	return keys, nil
}

// Mutual returns the TLS settings for either end of a connection between
// roles, or to etcd. It returns nil for nil Keys.
func (k *Keys) Mutual() *tls.Config {
	if k == nil {
		return nil
	}
	config := k.Public()
	config.RootCAs, config.ServerName = k.roots, memberName
	config.ClientCAs, config.ClientAuth = k.roots, tls.RequireAndVerifyClientCert
	return config
}

// Public returns the TLS settings of a port whose callers have no certificate.
func (k *Keys) Public() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{k.cert}}
}
