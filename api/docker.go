package api

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// DockerPath is followed by a token, and then by Docker's own paths. Its clients send no key, but they keep the path of DOCKER_HOST.
const DockerPath = "/docker/"

// DockerProxyHeader is on the requests of `forkyard docker-proxy`, which publishes a container's ports. A gateway only records them.
const DockerProxyHeader = "Forkyard-Docker-Proxy"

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

// A container is a sandbox with the label DockerMark, and its main command has that tag. It starts without the main command of
// its image, and with the label DockerFresh without any of that image's processes.
const (
	DockerMark  = "forkyard.docker"
	DockerFresh = DockerMark + ".fresh"
)

// A note is a command that does nothing, by which a container's log shows any gateway what a client has asked for or been given.
const (
	SignalNote, PauseNote, UnpauseNote = ": docker kill", ": docker pause", ": docker unpause"
	RestartNote                        = ": docker restart"
	AttachNote, DeliveredNote          = "/dev/null/docker-attach", "/dev/null/docker-delivered"
)

// IsNote reports whether the entry is that of a note.
func (e *LogEntry) IsNote() bool {
	return slices.Contains([]string{SignalNote, PauseNote, UnpauseNote, RestartNote, AttachNote, DeliveredNote}, e.Command)
}

// Role is empty unless a container's state is read from the entry. A log never drops the latest entry of a role.
func (e *LogEntry) Role() string {
	if e.IsNote() {
		return e.Command
	}
	return e.Tag
}
