package e2b

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A grant is the use of one generation of one sandbox. E2B's clients know
// nothing of generations, but they do send their token with every call. So it
// carries the generation, and state cannot move backwards behind their backs.
type grant struct {
	sandbox    string
	generation uint64
}

// What a signature is good for.
const (
	forEnvd    = "envd"
	forTraffic = "traffic"
	forUpload  = "upload"
)

func same(a, b string) bool { return hmac.Equal([]byte(a), []byte(b)) }

func (h *Handler) allows(key string) bool {
	return len(h.keys) == 0 || slices.ContainsFunc(h.keys, func(known string) bool { return same(known, key) })
}

func signWith(key string, parts []string) string {
	mac := hmac.New(sha256.New, []byte(key))
	fmt.Fprintf(mac, "%q", parts)
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// sign uses the first API key, and verify accepts any, so keys can be rotated.
func (h *Handler) sign(parts ...string) string {
	if len(h.keys) == 0 {
		return signWith("", parts)
	}
	return signWith(h.keys[0], parts)
}

func (h *Handler) verify(signature string, parts ...string) bool {
	return len(h.keys) == 0 || slices.ContainsFunc(h.keys, func(key string) bool { return same(signWith(key, parts), signature) })
}

func (h *Handler) token(purpose string, g grant) string {
	generation := strconv.FormatUint(g.generation, 10)
	return generation + "." + h.sign(purpose, g.sandbox, generation)
}

func (h *Handler) checkToken(purpose, sandbox, token string) (grant, bool) {
	generation, signature, _ := strings.Cut(token, ".")
	n, _ := strconv.ParseUint(generation, 10, 64)
	return grant{sandbox, n}, h.verify(signature, purpose, sandbox, generation)
}

func unauthorized(message string) error { return statusError{http.StatusUnauthorized, message} }

// authorize returns the grant behind a request to envd.
func (h *Handler) authorize(r *http.Request, id string) (grant, error) {
	if g, ok := h.checkToken(forEnvd, id, r.Header.Get("X-Access-Token")); ok && id != "" {
		return g, nil
	}
	query := r.URL.Query()
	if r.URL.Path != "/files" || !query.Has("signature") {
		return grant{}, unauthorized("the sandbox's access token is missing or wrong")
	}

	// A signed URL holds a hash over its token, not the token itself.
	operation, expiry := "write", ""
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		operation = "read"
	}
	if query.Has("signature_expiration") {
		at, _ := strconv.ParseInt(query.Get("signature_expiration"), 10, 64)
		if expiry = fmt.Sprint(":", at); at < time.Now().Unix() {
			return grant{}, unauthorized("signature is already expired")
		}
	}
	// The caller may be anybody, so the part whose length it chooses is hashed only once.
	prefix := sha256.New()
	fmt.Fprintf(prefix, "%s:%s:%s:", query.Get("path"), operation, query.Get("username"))
	signature, _ := base64.RawStdEncoding.DecodeString(strings.TrimPrefix(query.Get("signature"), "v1_"))
	matches := func(token string) bool {
		whole, err := prefix.(hash.Cloner).Clone()
		if err != nil {
			return false
		}
		whole.Write([]byte(token + expiry))
		return hmac.Equal(whole.Sum(nil), signature)
	}
	if id != "" {
		if box, err := h.yard.Sandbox(id).Get(r.Context()); err == nil && matches(h.token(forEnvd, grant{id, box.Generation})) {
			return grant{id, box.Generation}, nil
		}
		return grant{}, unauthorized("invalid signature")
	}
	// Under E2B_SANDBOX_URL it does not even name its sandbox.
	for g, facts := range h.guests.All() {
		if matches(facts.token) {
			return g, nil
		}
	}
	return grant{}, unauthorized("invalid signature, or this gateway has not served the sandbox lately: add the header E2b-Sandbox-Id")
}
