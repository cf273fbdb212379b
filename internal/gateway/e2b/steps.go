package e2b

import (
	"bufio"
	"cmp"
	"compress/gzip"
	"context"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

type step struct {
	Type      string
	Args      []string
	FilesHash string
	Force     bool
}

// addUserScript gives any image the user $1, who may sudo if the image has that.
const addUserScript = `name=${1%%:*}
case $name in *[!0-9]*) ;; *) exit 0 ;; esac
grep -qs "^$name:" /etc/passwd && exit 0
id=1000; while grep -qs "^[^:]*:[^:]*:$id:" /etc/passwd /etc/group; do id=$((id + 1)); done
shell=/bin/sh; [ ! -x /bin/bash ] || shell=/bin/bash
mkdir -p "/home/$name" /etc/sudoers.d; chown $id:$id "/home/$name"
echo "$name:x:$id:$id::/home/$name:$shell" >>/etc/passwd
echo "$name:x:$id:" >>/etc/group
[ ! -f /etc/shadow ] || echo "$name:*:1::::::" >>/etc/shadow
echo "$name ALL=(ALL) NOPASSWD: ALL" >"/etc/sudoers.d/$name"`

// copyScript copies what the pattern $2 matches in the archive $1 to $3, by Docker's rules, with owner $4 and mode $5.
// With $6, one file that a wildcard matches takes the name $3, as in Docker.
const copyScript = `stage=$1.d; mkdir "$stage"; trap 'rm -rf "$1" "$stage"' EXIT
tar -xf "$1" -C "$stage"; cd "$stage"
case $4 in *:*) owner=$4 ;; *) owner=$4:$(id -g "$4" 2>/dev/null || echo "$4") ;; esac
chown -hR "$owner" .; [ -z "$5" ] || chmod -R "$5" .
make_dir() { [ -d "$1" ] || { mkdir -p "$1"; chown "$owner" "$1"; }; }
pattern=$2 to=$3; IFS=
last=${pattern##*/} hidden= found=
case $last in \**) hidden=${pattern%"$last"}.$last ;; esac # which the shell's * leaves out
matches=0
for from in $hidden $pattern; do if [ -e "$from" ] || [ -L "$from" ]; then matches=$((matches + 1)); fi; done
for from in $hidden $pattern; do
	[ -e "$from" ] || [ -L "$from" ] || continue
	case ${hidden:+/$from} in */. | */..) continue ;; esac
	found=yes
	if [ -d "$from" ]; then make_dir "$to"; find "./$from/." -mindepth 1 -maxdepth 1 -exec sh -c 'cp -a "$@" "$0"' "$to/" {} +
	elif { [ "$from" != "$pattern" ] && { [ -z "$6" ] || [ $matches -gt 1 ]; }; } || [ "${to%/}" != "$to" ]; then make_dir "$to"; cp -a "./$from" "$to/"
	else make_dir "$(dirname "$to")"; cp -a "./$from" "$to"
	fi
done
[ -n "$found" ] || { echo "nothing matches $pattern" >&2; exit 1; }`

// shellIn is a command of the user's. Without a working directory it starts at home, as E2B's do.
func (b *build) shellIn(workdir, script, user string) *api.ExecRequest {
	if workdir == "" {
		script = "cd 2>/dev/null\n" + script
	}
	return &api.ExecRequest{Script: script, User: user, Workdir: workdir, Env: b.variables()}
}

// variables returns the environment of a step. Of an ENV and an ARG, the later wins.
func (b *build) variables() map[string]string {
	all := maps.Clone(b.spec.Env)
	maps.Copy(all, b.args)
	return all
}

// runStep adds the layer that one command makes. If uploadHash is not empty, that upload is first put at archiveFile.
func (b *build) runStep(ctx context.Context, what string, req *api.ExecRequest, uploadHash string) error {
	return b.addLayer(ctx, builder.Step{
		Identity: []any{"e2b run", req, uploadHash},
		Spec:     &api.Spec{Network: &api.Network{Open: true}, Limits: builder.StepLimits(b.spec.Limits), PauseOnExpiry: new(false)},
		Run: func(ctx context.Context, box *client.Sandbox) error {
			if uploadHash != "" {
				template, _, _ := b.request.names()
				err := b.withUpload(ctx, template, uploadHash, func(from *client.Sandbox) error { return deliver(ctx, from, box) })
				if err != nil {
					return err
				}
			}
			if err := builder.Exec(ctx, box, req, b); err != nil {
				return api.Errorf(api.KindOf(err), "failed to run %s: %s", what, api.FailureOf(err).Message)
			}
			return nil
		},
	})
}

// asRoot is one of our own scripts.
func asRoot(what, script string, args ...string) *api.ExecRequest {
	return &api.ExecRequest{Argv: append([]string{"sh", "-ec", script, what}, args...), User: "0", Workdir: "/"}
}

func (b *build) addUser(ctx context.Context, user string) error {
	if user == "root" {
		return nil
	}
	return b.runStep(ctx, "USER", asRoot("USER", addUserScript, user), "")
}

func (b *build) prepare(ctx context.Context, base *api.Image) error {
	b.layer = builder.ImageLayer(base)
	b.noCache = b.recipe.Force
	b.args = map[string]string{}
	b.spec = &api.Spec{
		Env: image.Env(base.Spec), User: cmp.Or(base.Spec.GetUser(), defaultUser), Workdir: base.Spec.GetWorkdir(),
		Limits: builder.ImageLimits(base, &api.Limits{Cpus: b.request.CPUCount, MemoryMb: b.request.MemoryMB}),
	}
	b.start = startCommand{b.recipe.StartCmd, b.recipe.ReadyCmd, "", ""}
	if b.start == (startCommand{}) && b.recipe.FromTemplate != "" {
		b.start = startCommandOf(base.Spec)
	}
	b.spec.Startup = base.Spec.GetStartup()
	return b.addUser(ctx, defaultUser)
}

func (b *build) apply(ctx context.Context, s step) error {
	args := slices.Concat(s.Args, make([]string, 4))
	name, _, _ := strings.Cut(b.spec.User, ":")
	who := actor{home: "/home/" + name}
	if name == "root" || name == "0" {
		who.home = "/root"
	}
	who.workdir = cmp.Or(b.spec.Workdir, who.home)
	env := b.variables() // as they were before this step

	switch strings.ToUpper(s.Type) {
	case "RUN":
		return b.runStep(ctx, "command '"+args[0]+"'", b.shellIn(b.spec.Workdir, args[0], cmp.Or(args[1], b.spec.User)), "")
	case "ENV", "ARG":
		into := b.spec.Env
		if strings.EqualFold(s.Type, "ARG") {
			into = b.args
		}
		for i := 0; i+1 < len(s.Args); i += 2 {
			value, err := b.expand(s.Args[i+1], env)
			if err != nil {
				return err
			}
			delete(b.args, s.Args[i])
			into[s.Args[i]] = value
		}
		return nil
	case "USER":
		b.spec.User = args[0]
		return b.addUser(ctx, args[0])
	case "WORKDIR":
		dir, err := b.expand(args[0], env)
		if err != nil {
			return err
		}
		b.spec.Workdir = who.resolve(dir)
		const script = `[ -d "$1" ] || { mkdir -p "$1"; chown "$2" "$1"; }`
		return b.runStep(ctx, "WORKDIR", asRoot("WORKDIR", script, b.spec.Workdir, b.spec.User), "")
	case "COPY", "ADD":
		if !plainName.MatchString(s.FilesHash) {
			return invalid("the step names no uploaded files")
		}
		to, err := b.expand(args[1], env)
		if err != nil {
			return err
		}
		if to = who.resolve(to); strings.HasSuffix(args[1], "/") || path.Base(args[1]) == "." {
			to += "/"
		}
		from, renames := copySource(args[0], to)
		script := asRoot("COPY", copyScript, archiveFile, from, to, cmp.Or(args[2], b.spec.User), args[3], renames)
		return b.runStep(ctx, "COPY", script, s.FilesHash)
	}
	return unsupported("the build step " + s.Type)
}

// copySource returns $2 and $6 of copyScript.
//
// E2B copies a pattern's directory, of which the SDK has sent only the matches. Docker copies each match, and to it ** is one level.
// We cannot tell a Dockerfile from a template that was written for E2B, except by what makes sense.
func copySource(pattern, to string) (from, renames string) {
	if strings.Contains(pattern, "**") {
		dir, _ := path.Split(pattern[:strings.IndexAny(pattern, "*?[{")])
		return cmp.Or(dir, "."), ""
	}
	if kind := path.Ext(pattern); kind != "" && kind == path.Ext(to) {
		renames = "yes"
	}
	return pattern, renames
}

// archiveFile is where a COPY step finds its upload.
const archiveFile = "/.e2b-upload"

// deliver copies an upload to a step's sandbox, decompressed, as the image may have no gzip.
func deliver(ctx context.Context, from, to *client.Sandbox) (err error) {
	source, sink := io.Pipe()
	defer source.Close()
	go func() { sink.CloseWithError(from.Download(ctx, uploadFile, sink)) }()
	buffered := bufio.NewReader(source)
	magic, err := buffered.Peek(2)
	var archive io.Reader = buffered
	if string(magic) == "\x1f\x8b" {
		archive, err = gzip.NewReader(buffered)
	}
	if err != nil {
		return err
	}
	return to.Upload(ctx, archiveFile, archive, 0)
}

func (b *build) expand(text string, env map[string]string) (string, error) {
	return builder.Expand(text, env, &b.expanded)
}
