package wire

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// An Authority is a directory that can issue a cluster's keys. It is also a key directory for every role at once,
// which suits a cluster on one machine.
//
// It has one signer, or two while it is being replaced. All are trusted, and the first signs. AuthorityFile holds each
// one's certificate and key, and is replaced in one step. Every other file but the API keys is derived from it.
type Authority struct {
	dir     string
	signers []signer
}

type signer struct {
	cert *x509.Certificate
	key  *ecdsa.PrivateKey
}

// Generate makes a new Authority in dir. Its own certificate covers loopback and names.
func Generate(dir string, names []string) error {
	if _, err := os.Stat(filepath.Join(dir, APIKeyFile)); err == nil {
		return fmt.Errorf("%s already holds keys", dir)
	}
	if _, err := OpenAuthority(dir); err != nil { // an earlier try that was cut short has written that first
		for _, name := range []string{AuthorityFile, CAFile, CertFile, KeyFile} {
			if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
				return fmt.Errorf("new keys would replace %s; move it, or choose another directory", filepath.Join(dir, name))
			}
		}
	}
	first, err := newSigner(1)
	if err != nil {
		return err
	}
	a := &Authority{dir: dir, signers: []signer{first}}
	if err := a.save(names); err != nil {
		return err
	}
	_, err = a.AddAPIKey()
	return err
}

// OpenAuthority reads a directory that Generate made.
func OpenAuthority(dir string) (*Authority, error) {
	path := filepath.Join(dir, AuthorityFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; only the directory that `forkyard keygen DIR` made can issue keys", err)
	}
	a := &Authority{dir: dir}
	for len(a.signers) == 0 || len(text) > 0 {
		var certBlock, keyBlock *pem.Block
		certBlock, text = pem.Decode(text)
		keyBlock, text = pem.Decode(text)
		if certBlock == nil || keyBlock == nil {
			return nil, fmt.Errorf("%s is not pairs of a certificate and a key", path)
		}
		cert, certErr := x509.ParseCertificate(certBlock.Bytes)
		key, keyErr := x509.ParseECPrivateKey(keyBlock.Bytes)
		if err := errors.Join(certErr, keyErr); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		a.signers = append(a.signers, signer{cert, key})
	}
	return a, nil
}

// Issue writes a key directory for one machine, over any that is there. Clients check names in a gateway's
// certificate, and etcd's members in each other's. The other roles are given none, so that they can pose as neither.
func (a *Authority) Issue(dir string, roles []Role, names []string) error {
	if len(roles) == 0 {
		return fmt.Errorf("name at least one of the roles %v", Roles)
	}
	cert := &x509.Certificate{
		Subject:     pkix.Name{CommonName: memberName},
		DNSNames:    []string{memberName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, role := range roles {
		if !slices.Contains(Roles, role) {
			return fmt.Errorf("%q is none of the roles %v", role, Roles)
		}
		cert.DNSNames = append(cert.DNSNames, role.name())
	}
	if hasRole(cert, Gateway, Etcd) {
		names = append([]string{"localhost", "127.0.0.1", "::1"}, names...)
	} else if len(names) > 0 {
		return errors.New("only gateways and etcd have names")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		if ip := net.ParseIP(name); ip != nil {
			cert.IPAddresses = append(cert.IPAddresses, ip)
		} else {
			cert.DNSNames = append(cert.DNSNames, name)
		}
	}
	issued, err := sign(cert, &a.signers[0])
	if err != nil {
		return err
	}
	var trusted []byte
	for _, s := range a.signers {
		trusted = append(trusted, s.certPEM()...)
	}
	files := map[string][]byte{CAFile: trusted, CertFile: issued.certPEM(), KeyFile: issued.keyPEM()}
	if hasRole(cert, Gateway) && dir != a.dir {
		if files[APIKeyFile], err = os.ReadFile(filepath.Join(a.dir, APIKeyFile)); err != nil {
			return err
		}
	}
	for name, data := range files {
		if err := replaceFile(dir, name, data); err != nil {
			return err
		}
	}
	return nil
}

// AddAPIKey returns a new key, which gateways accept once they have been issued their directories again.
func (a *Authority) AddAPIKey() (string, error) {
	old, err := os.ReadFile(filepath.Join(a.dir, APIKeyFile))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return "", err
	}
	keys, err := parseAPIKeys(old)
	if err != nil {
		return "", fmt.Errorf("%s: %w", filepath.Join(a.dir, APIKeyFile), err)
	}
	secret := make([]byte, 20)
	rand.Read(secret)
	key := "e2b_" + hex.EncodeToString(secret) // E2B's SDKs insist on this shape
	keys = append(keys, key)
	return key, replaceFile(a.dir, APIKeyFile, []byte(strings.Join(keys, "\n")+"\n"))
}

// A RotationStep is one of the three that replace an Authority's signer. After each, every machine is issued a new
// directory and restarted, one at a time. Machines that are one step apart accept each other.
type RotationStep string

// The steps, in order.
const (
	// TrustNew adds a signer that is trusted, but does not sign yet.
	TrustNew RotationStep = "trust-new"
	// UseNew has the new signer sign. The old one is still trusted.
	UseNew RotationStep = "use-new"
	// DropOld ends the trust in the old signer, and so in every key that it signed.
	DropOld RotationStep = "drop-old"
)

// NextStep returns the only step that Rotate will take.
func (a *Authority) NextStep() RotationStep {
	switch {
	case len(a.signers) == 1:
		return TrustNew
	case a.signers[0].generation() < a.signers[1].generation():
		return UseNew
	}
	return DropOld
}

// Rotate takes a step. It refuses one that is out of turn, which would cut machines off from each other.
func (a *Authority) Rotate(step RotationStep) error {
	if next := a.NextStep(); step != next {
		return fmt.Errorf("the next step is %s, not %s", next, step)
	}
	own, err := Load(a.dir)
	if err != nil {
		return err
	}
	switch step {
	case TrustNew:
		added, err := newSigner(a.signers[0].generation() + 1)
		if err != nil {
			return err
		}
		a.signers = append(a.signers, added)
	case UseNew:
		slices.Reverse(a.signers)
	case DropOld:
		a.signers = a.signers[:1]
	}
	names := slices.DeleteFunc(own.cert.Leaf.DNSNames, func(name string) bool { return strings.HasSuffix(name, ".forkyard.internal") })
	for _, ip := range own.cert.Leaf.IPAddresses {
		names = append(names, ip.String())
	}
	return a.save(names)
}

func (a *Authority) save(names []string) error {
	var text []byte
	for _, s := range a.signers {
		text = slices.Concat(text, s.certPEM(), s.keyPEM())
	}
	if err := replaceFile(a.dir, AuthorityFile, text); err != nil {
		return err
	}
	return a.Issue(a.dir, Roles, names)
}

const signerName = "Forkyard cluster %d"

func newSigner(generation int) (signer, error) {
	return sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: fmt.Sprintf(signerName, generation)},
		IsCA:                  true,
		BasicConstraintsValid: true,
		KeyUsage:              x509.KeyUsageCertSign,
	}, nil)
}

func (s signer) generation() (n int) {
	_, _ = fmt.Sscanf(s.cert.Subject.CommonName, signerName, &n) // newSigner wrote it
	return n
}

// sign gives cert a new key. If by is nil, cert signs itself.
func sign(cert *x509.Certificate, by *signer) (signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return signer{}, err
	}
	if by == nil {
		by = &signer{cert, key}
	}
	// A machine with a wrong clock must not be cut off by its certificate.
	cert.NotBefore = time.Now().AddDate(-1, 0, 0)
	cert.NotAfter = time.Now().AddDate(10, 0, 0)
	der, err := x509.CreateCertificate(rand.Reader, cert, by.cert, &key.PublicKey, by.key)
	if err != nil {
		return signer{}, err
	}
	signed, err := x509.ParseCertificate(der)
	return signer{signed, key}, err
}

func (s signer) certPEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: s.cert.Raw})
}

func (s signer) keyPEM() []byte {
	der, _ := x509.MarshalECPrivateKey(s.key) // fails only for an unknown curve
	return pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: der})
}

// replaceFile writes a file that only its owner can read, whole or not at all, and durably.
func replaceFile(dir, name string, data []byte) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(dir, "."+name)
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(data)
	if err := errors.Join(err, draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := os.Rename(draft.Name(), filepath.Join(dir, name)); err != nil {
		return err
	}
	return errors.Join(syncDir(dir), syncDir(filepath.Dir(dir)))
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) { // a parent that can only be passed through
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
