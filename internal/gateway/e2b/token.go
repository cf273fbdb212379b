package e2b

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/api"
)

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

// sign uses the API key of a request that has been let in, and verify accepts any. So a signature lasts as long as its client's key.
func sign(r *http.Request, parts ...string) string {
	return signWith(r.Header.Get(api.KeyHeader), parts)
}

func (h *Handler) verify(signature string, parts ...string) bool {
	return len(h.keys) == 0 || slices.ContainsFunc(h.keys, func(key string) bool { return same(signWith(key, parts), signature) })
}

// DefaultTokenLife outlasts a preemption over a weekend. Sandbox.connect gives a new token.
const DefaultTokenLife = 7 * 24 * time.Hour

// Tokens expire at multiples of a quarter of their life. A sandbox so has few valid tokens, and
// a signed URL, which holds only a hash over its token, can be checked against each of them.
const tokensPerLife = 4

// expiries returns when the tokens that are valid now expire, as Unix times. The first is for a new token.
func (h *Handler) expiries() (times []int64) {
	step := max(int64(cmp.Or(h.options.TokenLife, DefaultTokenLife).Seconds())/tokensPerLife, 1)
	now := time.Now().Unix()
	for at := (now/step + 1 + tokensPerLife) * step; at > now; at -= step {
		times = append(times, at)
	}
	return times
}

func (h *Handler) token(r *http.Request, purpose, sandbox string) string {
	key := r.Header.Get(api.KeyHeader)
	if len(h.keys) == 0 {
		key = ""
	}
	return tokenUntil(h.expiries()[0], key, purpose, sandbox)
}

func tokenUntil(expiry int64, key, purpose, sandbox string) string {
	claims := fmt.Sprintf("%d-%d", onlyGeneration, expiry)
	return claims + "." + signWith(key, []string{purpose, sandbox, claims})
}

// tokenForm matches any token of ours, whatever its sandbox, purpose or age.
var tokenForm = regexp.MustCompile(`^\d+-\d+\.[\w-]{43}$`)

func (h *Handler) checkToken(purpose, sandbox, token string) bool {
	claims, signature, _ := strings.Cut(token, ".")
	_, until, _ := strings.Cut(claims, "-")
	expiry, _ := strconv.ParseInt(until, 10, 64) // what cannot be read has expired
	return len(h.keys) == 0 || time.Now().Unix() < expiry && h.verify(signature, purpose, sandbox, claims)
}

func unauthorized(message string) error { return statusError{http.StatusUnauthorized, message} }

// authorize returns the sandbox that a request to envd may use. It names that by id, unless it is for a signed URL.
func (h *Handler) authorize(r *http.Request, id string) (string, error) {
	if id != "" && h.checkToken(forEnvd, id, r.Header.Get("X-Access-Token")) {
		return id, nil
	}
	query := r.URL.Query()
	if r.URL.Path != "/files" || !query.Has("signature") {
		return "", unauthorized("the sandbox's access token is missing, wrong or expired; connect to the sandbox again")
	}

	// A signed URL holds a hash over its token, not the token itself.
	operation, expiry := "write", ""
	if r.Method == http.MethodGet || r.Method == http.MethodHead {
		operation = "read"
	}
	if query.Has("signature_expiration") {
		at, _ := strconv.ParseInt(query.Get("signature_expiration"), 10, 64)
		if expiry = fmt.Sprint(":", at); at < time.Now().Unix() {
			return "", unauthorized("signature is already expired")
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
	signedBy := func(sandbox string) bool {
		keys := h.keys
		if len(keys) == 0 {
			keys = []string{""}
		}
		return slices.ContainsFunc(keys, func(key string) bool {
			return slices.ContainsFunc(h.expiries(), func(at int64) bool {
				return matches(tokenUntil(at, key, forEnvd, sandbox))
			})
		})
	}
	var granted string
	err := h.anonymous.inTurn(r.Context(), func() error {
		if id != "" {
			if signedBy(id) {
				granted = id
			}
			return nil
		}
		// Under E2B_SANDBOX_URL it does not even name its sandbox. Only the last tokens that each was used with are tried.
		for sandbox, facts := range h.guests.All() {
			if slices.ContainsFunc(facts.knownTokens(), matches) && signedBy(sandbox) {
				granted = sandbox
				break
			}
		}
		return nil
	})
	switch {
	case err != nil || granted != "":
		return granted, err
	case id != "":
		return "", unauthorized("invalid signature")
	}
	return "", unauthorized("invalid signature, or this gateway has not served the sandbox lately: add the header E2b-Sandbox-Id")
}
