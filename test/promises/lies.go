//go:build ceph

package main

// Parts that fail by giving wrong answers: the store's endpoints, and a host's disk.

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

func shell(script string, args ...string) string {
	out, err := exec.Command("timeout", append([]string{"120", "sh", "-ec", script, "sh"}, args...)...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprint(script, args, err, string(out)))
	}
	return strings.TrimSpace(string(out))
}

// A liar stands before each of Ceph's gateways, as a proxy does. The store behind it is sound.
type liar struct {
	url     string
	lie     atomic.Value
	servers []*http.Server
}

// liarAddress is not the client's, since egress never reaches an address of the store.
const liarAddress = "198.18.0.2"

func (s *stage) liar() *liar {
	shell(`ip address replace dev rig "$1"/24`, liarAddress)
	l := &liar{url: s.rig.StoreURL}
	for i, n := range s.rig.Stores[2:] {
		behind := n.Address + ":7480"
		listener, err := net.Listen("tcp", liarAddress+":0")
		must(err)
		l.url = strings.Replace(l.url, behind, listener.Addr().String(), 1)
		server := &http.Server{Handler: l.endpoint(behind, i == 0)}
		l.servers = append(l.servers, server)
		go func() { _ = server.Serve(listener) }() // it ends with close
	}
	return l
}

func (l *liar) close() {
	for _, server := range l.servers {
		must(server.Close())
	}
}

func (l *liar) tell(lie string) breaker {
	return func() func() { l.lie.Store(lie); return func() { l.lie.Store("") } }
}

func (l *liar) endpoint(behind string, first bool) http.HandlerFunc {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: behind})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(res *http.Response) error {
		short, flipped := l.lie.Load() == "short bodies", first && l.lie.Load() == "flipped bits at one endpoint"
		if res.StatusCode != http.StatusPartialContent || !short && !flipped {
			return nil
		}
		body, err := io.ReadAll(res.Body)
		if short {
			body = body[:len(body)/2]
		}
		for at := len(body) / 2 % 4096; flipped && at < len(body); at += 4096 {
			body[at] ^= 1
		}
		err = errors.Join(err, res.Body.Close())
		res.Body, res.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
		res.Header.Set("Content-Length", strconv.Itoa(len(body)))
		return err
	}
	return func(w http.ResponseWriter, r *http.Request) {
		switch lie := l.lie.Load(); {
		case lie == "a page":
			_, _ = io.Copy(io.Discard, r.Body)
			w.Write([]byte("<html>Back soon</html>"))
		case lie == "empty answers":
			_, _ = io.Copy(io.Discard, r.Body)
		case lie == "a proxy's 404":
			http.NotFound(w, r)
		case lie == "denials at one endpoint" && first:
			w.WriteHeader(http.StatusForbidden)
			w.Write([]byte("<Error><Code>AccessDenied</Code></Error>"))
		default:
			proxy.ServeHTTP(w, r)
		}
	}
}

// stall keeps a host's disk from taking writes. A process of its own ends that, however this one fares.
func stall(disk string) breaker {
	return func() func() {
		cmd := exec.Command("sh", "-c", `fsfreeze -f "$1"; timeout 60 cat; fsfreeze -u "$1"`, "sh", disk)
		end, err := cmd.StdinPipe()
		must(errors.Join(err, cmd.Start()))
		return func() { must(errors.Join(end.Close(), cmd.Wait())) }
	}
}

// fail shuts a host's file system down, so that all its reads and writes give EIO. Only replace mends that.
// Shrinking its device instead makes ext4 retry for ever, in processes that nothing can kill.
func fail(disk string) breaker {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN
	return func() func() {
		root, err := os.Open(disk)
		must(err)
		must(errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), shutdown, noLogFlush), root.Close()))
		return func() {}
	}
}

// replace gives a host that is down a new disk of the same size.
func replace(disk string) {
	shell(`size=$(stat -c %s "$1.img"); umount -l "$1"; rm "$1.img"
		truncate -s "$size" "$1.img"; mkfs.ext4 -q -m 0 "$1.img"; mount -o loop,discard "$1.img" "$1"`, disk)
}
