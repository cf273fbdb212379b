package docker

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// waivedKey is for the options that a DOCKER_HOST names after /without/. They are left out, and not refused. None is by default, as a
// task that needs one would then be scored wrongly. Name one that a framework sends for all tasks, if yours do not need it. It gains no
// speed. See journal/docker-api.md.
type waivedKey struct{}

// decode reads a request's body into a struct. An option that is set, and has no field there, is refused by name.
func decode(r *http.Request, into any) error {
	var all object
	body := json.NewDecoder(io.LimitReader(r.Body, maxJSON))
	body.UseNumber()
	err := body.Decode(&all)
	if errors.Is(err, io.EOF) {
		return nil
	}
	waived, _ := r.Context().Value(waivedKey{}).([]string)
	for _, name := range waived {
		leaveOut(all, name)
	}
	text, _ := json.Marshal(all) // it has just been decoded
	if err = cmp.Or(err, json.Unmarshal(text, into)); err != nil {
		return api.Errorf(api.Invalid, "the body is not the JSON of this call, in at most %d bytes: %v", maxJSON, err)
	}
	_, _ = io.Copy(io.Discard, r.Body) // or its last newline would be a command's input
	if list := strings.Join(unknownOptions(all, reflect.TypeOf(into).Elem(), ""), ","); list != "" {
		return unsupportedOption(list, "")
	}
	return nil
}

// leaveOut removes the option with a name such as HostConfig.CapAdd.
func leaveOut(options object, name string) {
	outer, inner, isNested := strings.Cut(name, ".")
	if !isNested {
		delete(options, name)
	} else if nested, ok := options[outer].(object); ok {
		leaveOut(nested, inner)
	}
}

// unsupportedOption refuses an option, or one value of it.
func unsupportedOption(name, value string) error {
	shown := strings.TrimSpace(fmt.Sprintf("%s %.80s", name, value))
	return unsupported(shown + " (if your tasks do not need that, add /without/" + name + " to DOCKER_HOST)")
}

func unknownOptions(options object, known reflect.Type, path string) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(options)) {
		field, ok := known.FieldByNameFunc(func(field string) bool { return strings.EqualFold(field, name) })
		if inner, isObject := options[name].(object); ok && isObject && field.Type.Kind() == reflect.Struct {
			names = append(names, unknownOptions(inner, field.Type, path+name+".")...)
		} else if !ok && isSet(path+name, options[name]) {
			names = append(names, path+name)
		}
	}
	return names
}

// unset has the values, other than zero, that ask only for what every sandbox has.
var unset = map[string][]any{
	"Healthcheck.Test":              {[]any{"NONE"}},
	"HostConfig.CgroupnsMode":       {"private"},
	"HostConfig.CpusetMems":         {"0"},
	"HostConfig.IpcMode":            {"private", "shareable"},
	"HostConfig.Isolation":          {"default"},
	"HostConfig.LogConfig.Type":     {"json-file", "local"},
	"HostConfig.RestartPolicy.Name": {"no"},
	"HostConfig.Runtime":            {"runc"},
}

// bounded has the options that bound a log, whose size is bounded anyway.
var bounded = []string{"HostConfig.LogConfig.Config.max-size", "HostConfig.LogConfig.Config.max-file"}

const longestUnset = 64

func isSet(path string, value any) bool {
	if slices.Contains(bounded, path) || slices.ContainsFunc(unset[path], func(same any) bool { return reflect.DeepEqual(value, same) }) {
		return false
	}
	switch value := value.(type) {
	case object:
		if len(path) > longestUnset { // or each level would keep a copy of all the names above it
			path = ""
		}
		for name, inner := range value {
			// Volumes and ports are sets, whose names are all that they say.
			if isSet(path+"."+name, inner) || strings.Contains(name, "/") {
				return true
			}
		}
		return false
	case []any:
		return len(value) > 0
	case json.Number:
		number, _ := value.Float64() // one that is out of range is infinite
		return number != 0
	}
	return value != nil && !reflect.ValueOf(value).IsZero()
}

// words is a command or another list, which may also be given as one string.
type words []string

func (w *words) UnmarshalJSON(text []byte) error {
	if text[0] == '"' {
		text = slices.Concat([]byte("["), text, []byte("]"))
	}
	return json.Unmarshal(text, (*[]string)(w))
}

// process has the options that a container and an exec share.
type process struct {
	Cmd                                          words
	Env                                          []string
	User, WorkingDir                             string
	Tty, AttachStdin, AttachStdout, AttachStderr bool
}

// env returns what is to be laid over the inherited variables.
func (p process) env(inherited map[string]string) (map[string]string, error) {
	env := map[string]string{}
	for _, pair := range p.Env {
		if name, value, ok := strings.Cut(pair, "="); ok {
			env[name] = value
		} else if _, has := inherited[name]; has {
			return nil, unsupported("Env that unsets " + name)
		}
	}
	return env, nil
}

type createRequest struct {
	process
	Image, Hostname                       string
	Entrypoint                            words
	Labels                                map[string]string
	OpenStdin, StdinOnce, NetworkDisabled bool
	StopSignal                            string
	StopTimeout                           *int
	HostConfig                            hostConfig
	// ExposedPorts only describes the container, and publishes nothing.
	ExposedPorts object
}

// spec returns what the request changes of its image's.
func (c createRequest) spec(image *api.Spec, at level.Level) (*api.Spec, error) {
	host := c.HostConfig
	if !slices.Contains([]string{"", "default", "bridge", "none"}, host.NetworkMode) {
		return nil, unsupportedOption("HostConfig.NetworkMode", host.NetworkMode)
	}
	startup := &api.Startup{Entrypoint: c.Entrypoint, Cmd: c.Cmd, StopSignal: cmp.Or(c.StopSignal, image.GetStartup().GetStopSignal())}
	if len(c.Entrypoint) == 0 && len(c.Cmd) == 0 {
		startup.Cmd = image.GetStartup().GetCmd()
	}
	if c.Entrypoint == nil {
		startup.Entrypoint = image.GetStartup().GetEntrypoint()
	} else if slices.Equal(c.Entrypoint, words{""}) {
		startup.Entrypoint = nil
	}
	if len(startup.Entrypoint)+len(startup.Cmd) == 0 {
		return nil, api.Errorf(api.Invalid, "no command specified")
	}
	env, envErr := c.env(image.GetEnv())
	limits, limitsErr := host.limits(image.GetLimits())
	restrictions, restrictionsErr := host.restrictions()
	options, optionsErr := c.runOptions(at)
	return &api.Spec{
		Env: env, User: c.User, Workdir: c.WorkingDir, Startup: startup, Limits: limits, Restrictions: restrictions, RunOptions: options,
		Network: &api.Network{Open: host.NetworkMode != "none" && !c.NetworkDisabled},
	}, cmp.Or(envErr, limitsErr, restrictionsErr, optionsErr)
}

func checkPlatform(r *http.Request) error {
	if platform := r.URL.Query().Get("platform"); !slices.Contains([]string{"", "linux", "linux/amd64", "linux/x86_64"}, platform) {
		return unsupported("the platform " + platform)
	}
	return nil
}

func parseSignal(name string) (int32, error) {
	if number, err := strconv.ParseInt(name, 10, 32); err == nil {
		return int32(number), nil
	}
	short := strings.TrimPrefix(strings.ToUpper(name), "SIG")
	if signal := unix.SignalNum("SIG" + short); signal != 0 {
		return int32(signal), nil
	}
	for base, number := range map[string]int32{"RTMIN": 34, "RTMAX": 64} {
		if rest, ok := strings.CutPrefix(short, base); ok {
			if offset, err := strconv.ParseInt(cmp.Or(rest, "0"), 10, 8); err == nil {
				return number + int32(offset), nil
			}
		}
	}
	return 0, api.Errorf(api.Invalid, "invalid signal: %.40s", name)
}

// terminal returns the size of a command's terminal, or nil if it has none.
func terminal(tty bool, size [2]uint32) *api.Window {
	if !tty {
		return nil
	}
	return &api.Window{Rows: size[0], Cols: size[1]}
}
