package builder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"
	"github.com/moby/buildkit/frontend/dockerfile/shell"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// A Request asks for a Dockerfile to be built.
type Request struct {
	Dockerfile string
	Context    *Files
	// Args are the values of `docker build --build-arg`.
	Args map[string]string
	// Target is the stage to build; by default the last.
	Target  string
	NoCache bool
	// Network is what RUN may reach; open by default.
	Network *api.Network
	// Log gets each instruction, and its output.
	Log io.Writer
}

// dockerBuild is one build of a Dockerfile.
type dockerBuild struct {
	*Builder
	Request
	lex    *shell.Lex
	stages []instructions.Stage
	// globalArgs are the predefined arguments, and those declared before the first FROM.
	globalArgs variables
	built      map[int]*stage
	// expanded counts against maxExpanded, and held is the memory that the Dockerfile and its variables have taken.
	expanded int
	held     usage
}

// Build builds a Dockerfile, and returns the layer to publish. An error names the line that it is about.
func (b *Builder) Build(ctx context.Context, req Request) (Layer, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, Timeout, api.Errorf(api.CommandTimeout, "the build has taken %v", Timeout))
	defer cancel()
	if req.Network == nil {
		req.Network = &api.Network{Open: true}
	}
	d := &dockerBuild{Builder: b, Request: req, built: map[int]*stage{}}
	defer func() { d.Context.account.giveBack(d.held) }()
	if err := d.parse(); err != nil {
		return Layer{}, err
	}
	target := len(d.stages) - 1
	if req.Target != "" {
		var found bool
		if target, found = instructions.HasStage(d.stages, req.Target); !found {
			return Layer{}, invalid("the Dockerfile has no stage %q", req.Target)
		}
	}
	last, err := d.buildStage(ctx, target)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return Layer{}, err
	}

	// Only a fork can change a spec, so the image's own takes one more step.
	spec := &api.Spec{
		Env: last.env, User: last.user, Workdir: last.workdir,
		Startup: last.startup,
		Limits:  last.limits, Network: &api.Network{},
	}
	configure := Step{Identity: []any{"configure", spec}, Spec: spec, Log: io.Discard}
	if last.hasMounts {
		configure.Run = func(ctx context.Context, box *client.Sandbox) error { return removeIfThere(ctx, box, asideDir) }
	}
	return b.Apply(ctx, last.layer, configure)
}

// parse reads the Dockerfile, and refuses what is unsupported before any step has run.
func (d *dockerBuild) parse() error {
	if err := checkSize(d.Dockerfile); err != nil {
		return err
	}
	if err := d.hold(bytesPerSourceByte * len(d.Dockerfile)); err != nil {
		return err
	}
	parsed, err := parser.Parse(strings.NewReader(d.Dockerfile))
	if err != nil {
		return syntaxError(err)
	}
	d.lex = shell.NewLex(parsed.EscapeToken)
	var globals []instructions.ArgCommand
	if d.stages, globals, err = instructions.Parse(parsed.AST, nil); err != nil {
		return syntaxError(err)
	}
	if len(d.stages) == 0 {
		return invalid("the Dockerfile has no FROM")
	}

	d.globalArgs = variables{}
	for _, side := range []string{"BUILD", "TARGET"} {
		d.globalArgs[side+"PLATFORM"] = platform
		d.globalArgs[side+"OS"] = "linux"
		d.globalArgs[side+"ARCH"] = runtime.GOARCH
		d.globalArgs[side+"VARIANT"] = ""
	}
	for _, command := range globals {
		for _, arg := range command.Args {
			if err := d.declare(arg, d.globalArgs, func() variables { return d.globalArgs }); err != nil {
				return atLine(command.Location(), err)
			}
		}
	}
	for _, s := range d.stages {
		for _, command := range s.Commands {
			if err := checkSupported(command); err != nil {
				return atLine(command.Location(), err)
			}
		}
	}
	return nil
}

const platform = "linux/" + runtime.GOARCH

// declare carries out one ARG. Its value is the caller's, or else its default, or else that of the global one.
func (d *dockerBuild) declare(arg instructions.KeyValuePairOptional, into variables, scope func() variables) (err error) {
	given, isGiven := d.Args[arg.Key]
	global, isGlobal := d.globalArgs[arg.Key]
	switch {
	case isGiven:
		into[arg.Key] = given
	case arg.Value != nil:
		into[arg.Key], err = d.expand(*arg.Value, scope())
	case isGlobal:
		into[arg.Key] = global
	}
	return err
}

func (d *dockerBuild) expand(word string, scope variables) (string, error) {
	return d.expandWith(d.lex, word, scope)
}

// hold takes memory until the build ends.
func (d *dockerBuild) hold(bytes int) error {
	more := usage{memory: int64(bytes)}
	err := d.Context.account.take(more)
	if err == nil {
		d.held.add(more, 1)
	}
	return err
}

func checkSupported(command instructions.Command) error {
	switch c := command.(type) {
	case *instructions.OnbuildCommand:
		return unsupported("ONBUILD")
	case *instructions.RunCommand:
		switch {
		case instructions.GetSecurity(c) == instructions.SecurityInsecure:
			return unsupported("RUN --security=insecure")
		case instructions.GetNetwork(c) == instructions.NetworkHost:
			return unsupported("RUN --network=host")
		case len(instructions.GetDevices(c)) > 0:
			return unsupported("RUN --device")
		}
	case *instructions.CopyCommand:
		if c.Parents || len(c.ExcludePatterns) > 0 {
			return unsupported("COPY with --parents or --exclude")
		}
	case *instructions.AddCommand:
		if len(c.ExcludePatterns) > 0 || c.Checksum != "" {
			return unsupported("ADD with --checksum or --exclude")
		}
	}
	return nil
}

// buildStage builds a stage, and the earlier ones that it needs, each only once.
func (d *dockerBuild) buildStage(ctx context.Context, index int) (*stage, error) {
	if done := d.built[index]; done != nil {
		return done, nil
	}
	definition := d.stages[index]
	s, err := d.from(ctx, index)
	if err != nil {
		return nil, atLine(definition.Location, err)
	}
	for _, command := range definition.Commands {
		firstLine, _, _ := strings.Cut(fmt.Sprint(command), "\n")
		fmt.Fprintf(d.Log, "Line %d: %s\n", command.Location()[0].Start.Line, firstLine)
		if err := cmp.Or(s.apply(ctx, command), ctx.Err()); err != nil {
			return nil, atLine(command.Location(), err)
		}
	}
	d.built[index] = s
	return s, nil
}

// from returns the state that a stage begins in.
func (d *dockerBuild) from(ctx context.Context, index int) (*stage, error) {
	definition := d.stages[index]
	fmt.Fprintf(d.Log, "Line %d: %s\n", definition.Location[0].Start.Line, definition.SourceCode)
	wanted, err := d.expand(definition.Platform, d.globalArgs)
	if err != nil {
		return nil, err
	}
	if wanted != "" && wanted != platform && wanted != "linux/x86_64" {
		return nil, unsupported("the platform " + wanted)
	}
	name, err := d.expand(definition.BaseName, d.globalArgs)
	if err != nil {
		return nil, err
	}
	parent, err := d.stageOrImage(ctx, name, index)
	if err != nil {
		return nil, err
	}
	if parent.startup.HasOnBuild {
		return nil, unsupported("ONBUILD, which " + name + " has")
	}
	if err := d.hold(bytesPerVariable * (len(parent.env) + len(parent.args))); err != nil {
		return nil, err
	}
	s := *parent
	s.index = index
	s.env = maps.Clone(parent.env)
	s.args = maps.Clone(parent.args)
	s.startup = proto.CloneOf(parent.startup)
	s.hasOwnCmd = false
	return &s, nil
}

// stageOrImage returns the end of the stage with that name among those before index, or else the image.
func (d *dockerBuild) stageOrImage(ctx context.Context, name string, index int) (*stage, error) {
	if name == "" {
		return nil, invalid("the image's name is empty")
	}
	if earlier, found := instructions.HasStage(d.stages[:index], name); found {
		return d.buildStage(ctx, earlier)
	}
	if name == "scratch" {
		return nil, unsupported("FROM scratch, as a stage needs sh")
	}
	base, err := d.From(ctx, name, nil, d.Log)
	if err != nil {
		return nil, err
	}
	s := &stage{
		build: d, layer: ImageLayer(base), limits: ImageLimits(base, nil),
		env: image.Env(base.Spec), args: variables{},
		user: base.Spec.GetUser(), workdir: base.Spec.GetWorkdir(),
		startup: cmp.Or(base.Spec.GetStartup(), &api.Startup{}),
	}
	return s, d.hold(proto.Size(base))
}

// copySource returns what COPY --from names in the stage at index.
func (d *dockerBuild) copySource(ctx context.Context, name string, index int) (*stage, error) {
	number, err := strconv.Atoi(name)
	if later, found := instructions.HasStage(d.stages, name); found {
		number, err = later, nil
	}
	if err != nil {
		return d.stageOrImage(ctx, name, index)
	}
	if number < 0 || number >= index {
		return nil, invalid("stage %s does not come before this one", name)
	}
	return d.buildStage(ctx, number)
}

// variables are an environment, as BuildKit's lexer wants it.
type variables map[string]string

func (v variables) Get(name string) (string, bool) {
	value, ok := v[name]
	return value, ok
}

func (v variables) Keys() []string { return slices.Sorted(maps.Keys(v)) }

func invalid(format string, args ...any) error { return api.Errorf(api.Invalid, format, args...) }

func unsupported(what string) error { return invalid("Forkyard does not support %s", what) }

const linePrefix = "Dockerfile line "

// atLine says where an error arose, and keeps its kind. One from an earlier stage already says so.
func atLine(location []parser.Range, err error) error {
	failure := api.FailureOf(err)
	if len(location) == 0 || strings.HasPrefix(failure.Message, linePrefix) {
		return err
	}
	failure.Message = fmt.Sprintf("%s%d: %s", linePrefix, location[0].Start.Line, failure.Message)
	return failure.Err()
}

func syntaxError(err error) error {
	located, ok := errors.AsType[*parser.LocationError](err)
	if !ok || len(located.Locations) == 0 {
		return invalid("the Dockerfile: %v", err)
	}
	return atLine(located.Locations[0], invalid("%v", err))
}
