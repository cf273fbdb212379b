package attack

import (
	"archive/tar"
	"bytes"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/google/go-containerregistry/pkg/name"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/clustertest"
)

// send makes a request with headers given as name, value, and returns the status and the body.
func send(t *testing.T, method, url string, body []byte, headers ...string) (int, string) {
	t.Helper()
	req := must(http.NewRequestWithContext(soon(t), method, url, bytes.NewReader(body)))(t)
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	res := must(http.DefaultClient.Do(req))(t)
	defer res.Body.Close()
	return res.StatusCode, string(must(io.ReadAll(res.Body))(t))
}

func eachMethod(visit func(path string, m protoreflect.MethodDescriptor)) {
	services := (&api.Empty{}).ProtoReflect().Descriptor().ParentFile().Services()
	for i := range services.Len() {
		for service, j := services.Get(i), 0; j < service.Methods().Len(); j++ {
			visit(fmt.Sprintf("/%s/%s", service.FullName(), service.Methods().Get(j).Name()), service.Methods().Get(j))
		}
	}
}

var callers = map[string]attack{
	"EveryCallNeedsAKey": func(t *testing.T, c *clustertest.Cluster) {
		id := create(t, c, nil).ID
		paths := []string{"/metrics", "/sandboxes", "/v3/templates", "/files", "/files?signature=", "/debug/pprof/", "/forkyard.v1.Host/Drain"}
		eachMethod(func(path string, _ protoreflect.MethodDescriptor) { paths = append(paths, path) })
		for _, path := range paths {
			for _, headers := range [][]string{
				{}, {api.KeyHeader, c.Key[:len(c.Key)-1]}, {"Authorization", "Bearer "},
				{"E2b-Sandbox-Id", id}, {"E2b-Sandbox-Id", id, "X-Access-Token", "1."}, {"E2b-Sandbox-Id", id, "E2b-Sandbox-Port", "80"},
			} {
				if code, body := send(t, "POST", c.URL+path, []byte("{}"), append(headers, "Content-Type", "application/json")...); code != 401 && code != 403 {
					t.Errorf("%s with %q: %d %s", path, headers, code, body)
				}
			}
		}
		if code, _ := send(t, "PUT", c.URL+"/uploads/a/b?expires=99999999999&signature=", nil); code != 401 {
			t.Errorf("an unsigned upload gives %d", code)
		}
	},
	"NoPortServesStrangers": func(t *testing.T, c *clustertest.Cluster) {
		stranger := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
		listening := regexp.MustCompile(`:(\w{4}) 0+:0000 0A`).FindAllSubmatch(must(os.ReadFile("/proc/net/tcp"))(t), -1)
		if len(listening) < 4 {
			t.Fatalf("only %d ports are open", len(listening))
		}
		for _, match := range listening {
			for _, scheme := range []string{"http", "https"} {
				url := fmt.Sprintf("%s://127.0.0.1:%d/version", scheme, must(strconv.ParseUint(string(match[1]), 16, 16))(t))
				if res, err := stranger.Do(must(http.NewRequestWithContext(soon(t), http.MethodGet, url, nil))(t)); err == nil {
					if _ = res.Body.Close(); res.StatusCode != http.StatusUnauthorized && res.StatusCode != http.StatusBadRequest { // "plain HTTP to an HTTPS server"
						t.Errorf("%s answers %s", url, res.Status)
					}
				}
			}
		}
	},
	"TokensOpenOneDoor": func(t *testing.T, c *clustertest.Cluster) {
		var own struct{ EnvdAccessToken, TrafficAccessToken string }
		box, other := create(t, c, nil), create(t, c, nil)
		_, body := send(t, "GET", c.URL+"/sandboxes/"+box.ID, nil, api.KeyHeader, c.Key)
		check(t, json.Unmarshal([]byte(body), &own))
		for _, try := range []struct {
			id, token string
			want      int
		}{{box.ID, own.EnvdAccessToken, 200}, {other.ID, own.EnvdAccessToken, 401}, {box.ID, own.TrafficAccessToken, 401}, {box.ID, "0" + own.EnvdAccessToken[1:], 401}} {
			if code, _ := send(t, "GET", c.URL+"/files?path=/etc/hostname", nil, "E2b-Sandbox-Id", try.id, "X-Access-Token", try.token); code != try.want {
				t.Errorf("%+v gives %d", try, code)
			}
		}
		launch(t, box, `python3 -c '
import socket
listener = socket.create_server(("127.0.0.1", 80)); open("/ready", "w")
conn = listener.accept()[0]; conn.sendall(b"HTTP/1.0 200 OK\r\n\r\n" + conn.recv(9999))'`)
		code, seen := send(t, "GET", c.URL, nil, "E2b-Sandbox-Id", box.ID, "E2b-Sandbox-Port", "80",
			"X-Access-Token", own.EnvdAccessToken, api.KeyHeader, c.Key, "Authorization", "Bearer "+c.Key)
		if code != 200 || strings.Contains(seen, c.Key) || strings.Contains(seen, own.EnvdAccessToken) {
			t.Errorf("the sandbox answered %d, and saw %q", code, seen)
		}
	},
	"HardLinksMultiplyNoAttributes": func(t *testing.T, c *clustertest.Cluster) {
		var archive bytes.Buffer
		w := tar.NewWriter(&archive)
		check(t, w.WriteHeader(&tar.Header{Name: "f", PAXRecords: map[string]string{"SCHILY.xattr.user.x": strings.Repeat("x", 64<<10)}}))
		for i := range 5000 {
			check(t, w.WriteHeader(&tar.Header{Name: fmt.Sprint(i/100, "/", i), Typeflag: tar.TypeLink, Linkname: "f"}))
		}
		check(t, w.Close())
		_, err := c.ImportImage(soon(t), "links", nil, &archive)
		wantKind(t, err, api.Invalid)
	},
}

// Every call gets requests made of extreme values. Each must be answered, and blame the caller if it fails.
func TestMalformedCalls(t *testing.T) {
	t.Parallel()
	// Some of the strings are names on Docker Hub, whose absence is no fault of a caller's. So pulls go to an empty registry.
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.URL.Path, "/v2/") {
			http.NotFound(w, r)
		} else { // NoPortServesStrangers may be running, and asks every port of the tests' network
			w.WriteHeader(http.StatusUnauthorized)
		}
	}))
	t.Cleanup(registry.Close)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB", "--allow-registry", registry.URL)
	box, bystander := create(t, c, nil), create(t, c, nil)
	must(box.Exec(soon(t), &api.ExecRequest{Target: &api.Target{Key: "cat"}, Script: "cat", KeepStdin: true, Background: true}, quiet))(t)
	snap := must(box.Snapshot(soon(t)))(t)
	f := filler{rand.New(rand.NewPCG(1, 2)), box.ID, []string{
		"", "/", ".", "..", "/tmp/x", "/etc/passwd", "a\x00b", "true", "cat", "0:0", "-1", "::/0", "../fy/s/", snap.ID, strings.Repeat("x/", 1500), strings.Repeat("x", 200_000),
	}}
	eachMethod(func(path string, m protoreflect.MethodDescriptor) {
		if strings.Contains("Drain Collect Fsck Evict Remove Move Attach Dial DeleteSnapshot DeclareRestore", string(m.Name())) { // these do as asked
			return
		}
		for range 40 {
			req := dynamicpb.NewMessage(m.Input())
			f.fill(req)
			if field := m.Input().Fields().ByName("reference"); m.Name() == "PullImage" && req.Has(field) {
				if _, err := name.ParseReference(req.Get(field).String()); err == nil {
					req.Set(field, protoreflect.ValueOfString(registry.Listener.Addr().String()+"/"+req.Get(field).String()))
				}
			}
			body, kind := must(proto.Marshal(req))(t), "application/proto"
			if m.IsStreamingClient() || m.IsStreamingServer() {
				n := len(body)
				body, kind = append([]byte{0, byte(n >> 24), byte(n >> 16), byte(n >> 8), byte(n)}, body...), "application/connect+proto"
			}
			_, answer := send(t, "POST", c.URL+path, body, api.KeyHeader, c.Key, "Content-Type", kind, "Connect-Timeout-Ms", "2000")
			for _, code := range []string{"internal", "unknown", "unavailable"} {
				if strings.Contains(answer, `"code":"`+code) && !strings.Contains(answer, "deadline") {
					t.Errorf("%s %.300s: %.300s", path, fmt.Sprint(req), answer)
				}
			}
		}
	})
	wantOutput(t, bystander, "echo alive", "alive")
}

type filler struct {
	*rand.Rand
	sandbox string
	strings []string
}

func (f filler) fill(m protoreflect.Message) {
	for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
		switch field := fields.Get(i); {
		case field.Name() == "sandbox":
			m.Set(field, protoreflect.ValueOfString(f.sandbox))
		case field.Name() == "target" && field.Message() != nil && f.IntN(10) > 0:
			f.fill(m.Mutable(field).Message())
		case f.IntN(3) > 0 || field.Name() == "generation":
		case field.IsMap() && field.MapValue().Message() != nil:
			f.fill(m.Mutable(field).Map().Mutable(f.value(field.MapKey()).MapKey()).Message())
		case field.IsList() && field.Message() != nil:
			f.fill(m.Mutable(field).List().AppendMutable().Message())
		case field.IsMap():
			m.Mutable(field).Map().Set(f.value(field.MapKey()).MapKey(), f.value(field.MapValue()))
		case field.IsList():
			m.Mutable(field).List().Append(f.value(field))
		case field.Message() != nil:
			f.fill(m.Mutable(field).Message())
		default:
			m.Set(field, f.value(field))
		}
	}
}

func (f filler) value(field protoreflect.FieldDescriptor) protoreflect.Value {
	n, text := []int64{1, -1, math.MaxInt32, math.MaxInt64, math.MinInt64}[f.IntN(5)], f.strings[f.IntN(len(f.strings))]
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text), protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(n),
		protoreflect.Int32Kind: int32(n), protoreflect.Int64Kind: n, protoreflect.Uint32Kind: uint32(n), protoreflect.Uint64Kind: uint64(n),
		protoreflect.DoubleKind: map[int64]float64{1: 1, -1: -1, math.MaxInt32: math.NaN(), math.MaxInt64: math.Inf(1), math.MinInt64: math.Inf(-1)}[n],
	}[field.Kind()])
}
