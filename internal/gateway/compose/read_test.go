package compose

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// read does as a client does, whose disk has /task/compose.yaml with that text, and then pairs of paths and texts.
func read(t *testing.T, text string, more ...string) (*api.ComposeProject, error) {
	disk := map[string]string{"/task/compose.yaml": text}
	for i := 0; i < len(more); i += 2 {
		disk[more[i]] = more[i+1]
	}
	req := &api.ReadComposeRequest{Paths: []string{"/task/compose.yaml"}, Files: map[string][]byte{}, Variables: map[string]string{"OWN": "own"}}
	for {
		project, err := New(nil).Read(t.Context(), req)
		if len(project.GetWanted()) == 0 {
			return project, err
		}
		for _, name := range project.Wanted {
			if text, found := disk[name]; found {
				req.Files[name] = []byte(text)
			} else {
				req.Missing = append(req.Missing, name)
			}
		}
	}
}

func TestFilesAreReadAsComposeReadsThem(t *testing.T) {
	for name, c := range map[string]struct {
		text, want string
		more       []string
	}{
		"only true and false are booleans": {
			text: `services: {a: {image: i, privileged: no, environment: {A: no, B: on, C: 12:30, D: True, E: 7, F: "2001-01-01"}, healthcheck: {disable: off, test: check}}}`,
			want: `services{container{name:"a" image:"i" env{key:"A" value:"no"} env{key:"B" value:"on"} env{key:"C" value:"12:30"} env{key:"D" value:"true"}
				env{key:"E" value:"7"} env{key:"F" value:"2001-01-01"}} health_check{test:["CMD-SHELL","check"] timeout{seconds:30} patience{seconds:180} times{}}}`,
		},
		"variables, as people save them": {
			text: "\ufeffversion: '3'\r\nservices: {a: {image: i, env_file: [vars], environment: [OWN, UNSET, 'V=${V:-default}', 'D=$$x${UNSET:-y}']}}\r\n",
			more: []string{"/task/.env", "\ufeff# a comment\r\nOWN=overridden\r\nexport W='two\nlines'\r\nV=$OWN $W\r\n", "/task/vars", "F=file\nV=hidden"},
			want: `services{container{name:"a" image:"i" env{key:"OWN" value:"own"} env{key:"V" value:"own two\nlines"} env{key:"D" value:"$xy"} env{key:"F" value:"file"}}}`,
		},
		"an included file has its own directory and variables": {
			text: `{include: [{path: ../db/compose.yaml}], services: {a: {build: ., command: [], depends_on: [db], x-default: true}, off: {image: i, profiles: [debug]}}}`,
			more: []string{"/db/compose.yaml", `services: {db: {build: {context: src, args: {V: $V}}, mem_limit: 0.5gb, cpus: 1.5, restart: always}}`, "/db/.env", "V=db"},
			want: `services{container{name:"db" restart{always:true}} build{context:"/db/src" dockerfile:"/db/src/Dockerfile" args{key:"V" value:"db"}} memory_mb:512 cpus:2}
				services{container{name:"a" depends_on{container:"db"}} build{context:"/task" dockerfile:"/task/Dockerfile"} command{} marked_default:true}`,
		},
		"networks on which all meet": {
			text: `{networks: {in: {internal: true}, out: {driver: bridge}}, volumes: {vol: }, services: {
				a: {image: i, networks: [in, out], volumes: ["vol:/x/y:ro", /x]}, b: {image: i, networks: {in: {aliases: [c.example]}}, container_name: bee},
				c: {image: i, network_mode: "service:b"}, d: {image: i, network_mode: "service:c"}, e: {image: i, network_mode: none}}}`,
			want: `services{container{name:"a" image:"i" mounts{volume:"_a.1" path:"/x"} mounts{volume:"vol" path:"/x/y" read_only:true}}}
				services{container{name:"b" image:"i" no_egress:true aliases:["bee","c.example"]}}
				services{container{name:"c" image:"i" hostname:"b" network_of:"b" no_egress:true depends_on{container:"b"}}}
				services{container{name:"d" image:"i" hostname:"b" network_of:"b" no_egress:true depends_on{container:"c"}}}
				services{container{name:"e" image:"i" no_network:true}}`,
		},
	} {
		want := &api.ComposeProject{}
		if err := prototext.Unmarshal([]byte(c.want), want); err != nil {
			t.Fatal(err)
		}
		if got, err := read(t, c.text, c.more...); err != nil || !proto.Equal(got, want) {
			t.Errorf("%s: got %v and %v,\nwant %v", name, got, err, want)
		}
	}
}

func TestWhatCannotBeDoneIsRefusedByName(t *testing.T) {
	service := func(settings string) string { return "services: {a: {image: i, " + settings + "}, b: {image: i}}" }
	doubling := "V0=xxxxxxxx\n"
	for i := range 60 {
		doubling += fmt.Sprintf("V%d=$V%d$V%[2]d\n", i+1, i)
	}
	for text, want := range map[string]string{
		"":                  "/task/compose.yaml",
		"services: [":       "/task/compose.yaml",
		"services: {}":      "between 1 and 16 services",
		"services: {a: {}}": `"a" has neither an image nor a build`,
		service("typo: 1"):  "typo",
		service("cap_add: [SYS_ADMIN], volumes: ['/a:/b']"):      "`cap_add`, `volumes` other than named ones in the service a",
		service("deploy: {resources: {limits: {pids: 10}}}"):     "`deploy.resources.limits.pids` in the service a",
		service("networks: {default: {ipv4_address: 10.0.0.2}}"): "`networks.ipv4_address`",
		service("network_mode: host"):                            "`network_mode` host in the service a",
		service("network_mode: bridge"):                          "keep services apart, as they do a and b",
		service("build: https://example.org/repository.git"):     "not a directory",
		service("command: 'echo ${A:-x}$UNSET'"):                 "UNSET is unset",
		service("depends_on: [a]"):                               "cycle",
		service("depends_on: [c]"):                               `undefined service "c"`,
		service("extra_hosts: ['h:host-gateway']"):               "extra_hosts",
		service("restart: sometimes"):                            "`restart: sometimes`",
		service("volumes: ['/proc/x']"):                          "volume at",
		service("env_file: absent"):                              "the service a: there is no file /task/absent",
		service("env_file: doubling"):                            "come to over",
		service("env_file: open"):                                "/task/open cannot be read from line 2 on",
		service("") + "\nvolumes: {v: {external: true}}":         "`volumes.external` in the compose file",
		service("") + "\nsecrets: {s: {file: /etc/passwd}}":      "`secrets`",
		"services: {main: &a {<<: *a}}":                          "compose.yaml: line 1: the anchor `a` is used inside itself", // CF-6
		"x-a: &a [{b: {<<: [*a]}}]":                              "`a` is used inside itself",
		"x-a: &a 1\nx-b: [" + strings.Repeat("*a,", 2001) + "]":  "used over 2000 times",
		service("") + "\n---\nx-a: &a {b: &b {<<: *a}}":          "line 3: the anchor `a`",
		service("") + "\ninclude: [compose.yaml]":                "`include` has a cycle",
	} {
		_, err := read(t, text, "/task/doubling", doubling, "/task/open", "A=1\nB='open\n")
		if api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", text, err, want)
		}
	}
}

func TestTheGatewaysOwnFilesAndVariablesAreNeverRead(t *testing.T) {
	own := filepath.Join(t.TempDir(), "own")
	if err := os.WriteFile(own, []byte("services: {secret: {image: secret}}\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("GATEWAYS", "secret")
	for _, text := range []string{
		"include: [OWN]", "include: [{path: other, env_file: OWN}]", "services: {a: {image: i, env_file: OWN}}", "services: {a: {image: i, label_file: OWN}}",
		"services: {a: {extends: {file: OWN, service: secret}}}", "services: {a: {image: $GATEWAYS}}",
	} {
		project, err := read(t, strings.ReplaceAll(text, "OWN", own), "/task/other", "services: {a: {image: i}}")
		if api.KindOf(err) != api.Invalid || strings.Contains(err.Error(), "image: secret") {
			t.Errorf("%s: got %v and %v", text, project, err)
		}
	}
	project, err := read(t, "services: {a: {image: i, environment: [GATEWAYS]}}")
	if err != nil || len(project.Services[0].Container.Env) > 0 {
		t.Errorf("got %v and %v", project, err)
	}
}

func TestTextThatIsNotUTF8IsInvalid(t *testing.T) {
	for text, want := range map[string]string{
		`services: {a: {image: i, env_file: [.env]}}`:      `variable "C"`,
		`services: {a: {image: i, command: [echo, "$C"]}}`: "UTF-8",
	} {
		if _, err := read(t, text, "/task/.env", "C=caf\xe9"); api.KindOf(err) != api.Invalid || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", text, err)
		}
	}
}
