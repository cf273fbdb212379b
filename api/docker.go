package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// DockerPath is followed by a token, and then by Docker's own paths. Its clients send no key, but they keep the path of DOCKER_HOST.
const DockerPath = "/docker/"

// DockerHost returns the DOCKER_HOST for a gateway's URL and an API key.
func DockerHost(url, key string) string {
	_, address, _ := strings.Cut(strings.TrimSuffix(url, "/"), "://")
	return "tcp://" + address + DockerPath + DockerToken(key)
}

// DockerToken stands for a key, since Docker's clients print their URLs. It opens nothing but that API.
func DockerToken(key string) string {
	mac := hmac.New(sha256.New, []byte(key))
	mac.Write([]byte("docker"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}
