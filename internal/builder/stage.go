package builder

import (
	"cmp"
	"context"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/buildkit/frontend/dockerfile/instructions"
	"github.com/moby/buildkit/frontend/dockerfile/parser"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// stage is the state of one stage of a Dockerfile after some of its instructions.
type stage struct {
	build *dockerBuild
	index int
	layer Layer

	// These reach the image.
	env           variables
	user, workdir string
	startup       *api.Startup
	limits        *api.Limits

	// These do not.
	args variables // those that no later ENV has set
	// hasOwnCmd is false while cmd is inherited. ENTRYPOINT drops an inherited one.
	hasOwnCmd bool
	// hasMounts says that the layer may have asideDir.
	hasMounts bool
}

// scope returns the variables that an instruction sees. Of an ENV and an ARG, the later wins.
func (s *stage) scope() variables {
	all := maps.Clone(s.env)
	maps.Copy(all, s.args)
	return all
}

func (s *stage) expand(word string) (string, error) { return s.build.expand(word, s.scope()) }

func (s *stage) apply(ctx context.Context, command instructions.Command) error {
	// Each default of one ARG may use those before it, whereas ENV sees only earlier instructions.
	if c, ok := command.(*instructions.ArgCommand); ok {
		for _, arg := range c.Args {
			if err := s.build.declare(arg, s.args, s.scope); err != nil {
				return err
			}
		}
		return nil
	}
	if err := s.expandCommand(command); err != nil {
		return keepLimit(err, "")
	}

	switch c := command.(type) {
	case *instructions.RunCommand:
		return s.run(ctx, c)
	case *instructions.CopyCommand:
		return s.copy(ctx, c)
	case *instructions.AddCommand:
		return s.add(ctx, c)
	case *instructions.WorkdirCommand:
		s.workdir = s.absolute(c.Path)
		return s.makeDirs(ctx, s.user, s.workdir)
	case *instructions.VolumeCommand:
		return s.makeDirs(ctx, "0", c.Volumes...)
	case *instructions.EnvCommand:
		for _, pair := range c.Env {
			s.env[pair.Key] = pair.Value
			delete(s.args, pair.Key)
		}
	case *instructions.UserCommand:
		s.user = c.User
	case *instructions.ShellCommand:
		s.startup.Shell = c.Shell
	case *instructions.CmdCommand:
		s.startup.Cmd = s.argv(c.ShellDependantCmdLine)
		s.hasOwnCmd = true
	case *instructions.EntrypointCommand:
		s.startup.Entrypoint = s.argv(c.ShellDependantCmdLine)
		if !s.hasOwnCmd {
			s.startup.Cmd = nil
		}
	case *instructions.HealthCheckCommand:
		h := c.Health
		image.SetHealthCheck(s.startup, h.Test)
		s.startup.SetHealthTimes(api.NewHealthTimes(h.Interval, h.Timeout, h.StartPeriod, h.StartInterval, int64(h.Retries)))
	case *instructions.StopSignalCommand:
		s.startup.StopSignal = c.Signal
	case *instructions.LabelCommand, *instructions.MaintainerCommand, *instructions.ExposeCommand:
		// These change nothing that a program can see.
	default:
		return unsupported(strings.ToUpper(command.Name()))
	}
	return nil
}

// expandCommand replaces the variables in a command's arguments and here-documents.
func (s *stage) expandCommand(command instructions.Command) error {
	if c, ok := command.(instructions.SupportsSingleWordExpansion); ok {
		if err := c.Expand(s.expand); err != nil {
			return err
		}
	}
	if c, ok := command.(instructions.SupportsSingleWordExpansionRaw); ok {
		raw := *s.build.lex
		raw.SkipProcessQuotes = true
		return c.ExpandRaw(func(word string) (string, error) { return s.build.expandWith(&raw, word, s.scope()) })
	}
	return nil
}

func (s *stage) absolute(name string) string {
	if path.IsAbs(name) {
		return path.Clean(name)
	}
	return path.Join("/", s.workdir, name)
}

func (s *stage) argv(line instructions.ShellDependantCmdLine) []string {
	if !line.PrependShell {
		return line.CmdLine
	}
	return image.InShell(s.startup, strings.Join(line.CmdLine, " "))
}

// step adds a layer.
func (s *stage) step(ctx context.Context, identity any, network *api.Network, run func(context.Context, *client.Sandbox) error) (err error) {
	s.layer, err = s.build.Apply(ctx, s.layer, Step{
		Identity: identity, Run: keepingEngineFiles(run), NoCache: s.build.NoCache, Log: s.build.Log,
		Spec: &api.Spec{Limits: StepLimits(s.limits), Network: network},
	})
	return err
}

func (s *stage) makeDirs(ctx context.Context, user string, dirs ...string) error {
	return s.step(ctx, []any{"mkdir", user, dirs}, &api.Network{}, func(ctx context.Context, box *client.Sandbox) error {
		return s.makeDirsIn(ctx, box, user, dirs)
	})
}

func (s *stage) makeDirsIn(ctx context.Context, box *client.Sandbox, user string, dirs []string) error {
	yard := s.build.yard
	for _, dir := range dirs {
		req := &api.PathRequest{Target: box.Target(), Path: s.absolute(dir), User: cmp.Or(user, "0")}
		if _, err := client.Call(ctx, yard, yard.Guest.MakeDir, req); err != nil {
			return err
		}
	}
	return nil
}

// scriptFile holds a here-document that names its own interpreter, while it runs.
const scriptFile = "/.forkyard-build-script"

// proxyArgs need no ARG, and do not spoil the cache.
var proxyArgs = []string{"HTTP_PROXY", "HTTPS_PROXY", "FTP_PROXY", "ALL_PROXY", "NO_PROXY"}

func (s *stage) run(ctx context.Context, c *instructions.RunCommand) error {
	mounts, err := s.mounts(ctx, c)
	if err != nil {
		return err
	}
	network := s.build.Network
	if instructions.GetNetwork(c) == instructions.NetworkNone {
		network = &api.Network{}
	}
	line, script := joinHereDocuments(c.ShellDependantCmdLine)
	req := &api.ExecRequest{Argv: s.argv(line), User: cmp.Or(s.user, "0"), Workdir: s.absolute(""), Env: s.scope()}
	identity := []any{"run", req.Argv, req.User, req.Workdir, s.scope(), script, mounts, network}
	for name, value := range s.build.Args {
		if _, set := req.Env[name]; !set && slices.Contains(proxyArgs, strings.ToUpper(name)) {
			req.Env[name] = value
		}
	}

	return s.step(ctx, identity, network, func(ctx context.Context, box *client.Sandbox) error {
		if err := s.makeDirsIn(ctx, box, s.user, []string{req.Workdir}); err != nil {
			return err
		}
		return s.withMounts(ctx, box, mounts, func() error {
			if len(mounts) > 0 { // one may cover it
				if err := s.makeDirsIn(ctx, box, s.user, []string{req.Workdir}); err != nil {
					return err
				}
			}
			return s.runScript(ctx, box, req, script)
		})
	})
}

// runScript runs a command while scriptFile has that text, unless it is empty.
func (s *stage) runScript(ctx context.Context, box *client.Sandbox, req *api.ExecRequest, script string) error {
	if script == "" {
		return Exec(ctx, box, req, s.build.Log)
	}
	if err := box.Upload(ctx, scriptFile, strings.NewReader(script), 0o755); err != nil {
		return err
	}
	if err := Exec(ctx, box, req, s.build.Log); err != nil {
		return err
	}
	return box.Remove(ctx, scriptFile)
}

// joinHereDocuments returns a command that needs no here-documents of the Dockerfile's, and the text of scriptFile if it runs that.
func joinHereDocuments(line instructions.ShellDependantCmdLine) (_ instructions.ShellDependantCmdLine, script string) {
	if len(line.Files) == 0 {
		return line, ""
	}
	text := line.CmdLine[0]
	if parser.MustParseHeredoc(text) == nil {
		// The shell reads them itself.
		for _, file := range line.Files {
			text += "\n" + file.Data + file.Name
		}
	} else {
		// The document is the command.
		text = line.Files[0].Data
		if line.Files[0].Chomp {
			text = parser.ChompHeredocContent(text)
		}
		if strings.HasPrefix(text, "#!") {
			script = text
			text = scriptFile
		}
	}
	return instructions.ShellDependantCmdLine{CmdLine: []string{text}, PrependShell: true}, script
}

func (s *stage) destination(to, chown, chmod string) (destination, error) {
	d := destination{Path: s.absolute(to), IsDir: strings.HasSuffix(to, "/") || path.Base(to) == ".", Chown: chown}
	if chmod != "" {
		mode, err := strconv.ParseInt(chmod, 8, 32)
		if err != nil || mode < 0 || mode > 0o7777 {
			return d, unsupported("--chmod=" + chmod + ", which is not an octal mode")
		}
		d.Mode = &mode
	}
	return d, nil
}

// contextSources returns what an instruction names in the build context, and their digests.
func (s *stage) contextSources(named instructions.SourcesAndDest) (sources []source, digests []string, err error) {
	for _, pattern := range named.SourcePaths {
		matched, err := s.build.Context.match(pattern)
		if err != nil {
			return nil, nil, err
		}
		if sources = append(sources, matched...); len(sources) > maxEntries {
			return nil, nil, tooLarge("an instruction has at most %d sources", maxEntries)
		}
	}
	for _, inline := range named.SourceContents {
		sources = append(sources, inlineSource(inline.Path, inline.Data))
	}
	for _, from := range sources {
		digest, err := from.digest()
		if err != nil {
			return nil, nil, invalid("%v", err)
		}
		digests = append(digests, digest)
	}
	return sources, digests, nil
}

// checkUnchanged comes after a copy, which is cached under the digests from before it. A context that is a directory is read anew each time.
func (s *stage) checkUnchanged(named instructions.SourcesAndDest, digests []string) error {
	if s.build.Context.spool != nil {
		return nil
	}
	_, now, err := s.contextSources(named)
	if err == nil && !slices.Equal(now, digests) {
		err = invalid("a file of the build context has changed while it was being copied; build again")
	}
	return err
}

func (s *stage) copyInto(ctx context.Context, box *client.Sandbox, sources []source, to destination) error {
	c := copier{yard: s.build.yard, box: box, log: s.build.Log, to: to}
	return c.copy(ctx, sources)
}

func (s *stage) copy(ctx context.Context, c *instructions.CopyCommand) error {
	to, err := s.destination(c.DestPath, c.Chown, c.Chmod)
	if err != nil {
		return err
	}
	identity, copyTo, err := s.sourceOf(ctx, c.From, c.SourcesAndDest)
	if err != nil {
		return err
	}
	return s.step(ctx, append(identity, to), &api.Network{}, func(ctx context.Context, box *client.Sandbox) error { return copyTo(ctx, box, to) })
}

type copyFunc func(context.Context, *client.Sandbox, destination) error

// sourceOf returns what identifies some files of another stage or image, or else of the context, and how to copy them.
func (s *stage) sourceOf(ctx context.Context, other string, named instructions.SourcesAndDest) (identity []any, _ copyFunc, _ error) {
	if other != "" {
		return s.sourceInStage(ctx, other, named)
	}
	sources, digests, err := s.contextSources(named)
	return []any{"copy", digests}, func(ctx context.Context, box *client.Sandbox, to destination) error {
		return cmp.Or(s.copyInto(ctx, box, sources, to), s.checkUnchanged(named, digests))
	}, err
}

func (s *stage) sourceInStage(ctx context.Context, name string, named instructions.SourcesAndDest) (identity []any, _ copyFunc, _ error) {
	if len(named.SourceContents) > 0 {
		return nil, nil, unsupported("COPY --from with a here-document")
	}
	from, err := s.build.copySource(ctx, name, s.index)
	if err != nil {
		return nil, nil, err
	}
	return []any{"copy from", from.layer.identity(), named.SourcePaths}, func(ctx context.Context, box *client.Sandbox, to destination) error {
		options := client.Options{
			Labels: map[string]string{LabelStep: "source"},
			Spec:   &api.Spec{Limits: StepLimits(from.limits), Network: &api.Network{}},
		}
		return s.build.withSandbox(ctx, from.layer, options, func(other *client.Sandbox) error {
			sources, err := s.build.fetchSources(ctx, other, named.SourcePaths)
			for _, fetched := range sources {
				defer fetched.files.Close()
			}
			if err != nil {
				return err
			}
			return s.copyInto(ctx, box, sources, to)
		})
	}, nil
}

var remoteSource = regexp.MustCompile(`^([a-z]+://|git@)`)

// add is copy, except that it unpacks archives.
func (s *stage) add(ctx context.Context, c *instructions.AddCommand) error {
	if slices.ContainsFunc(c.SourcePaths, remoteSource.MatchString) {
		return unsupported("ADD from a URL (fetch it with RUN)")
	}
	to, err := s.destination(c.DestPath, c.Chown, c.Chmod)
	if err != nil {
		return err
	}
	sources, digests, err := s.contextSources(c.SourcesAndDest)
	if err != nil {
		return err
	}
	unpacks := c.Unpack == nil || *c.Unpack
	return s.step(ctx, []any{"add with attributes", digests, to, unpacks}, &api.Network{}, func(ctx context.Context, box *client.Sandbox) error {
		sources := slices.Clone(sources) // a step that is interrupted is begun again
		for i := 0; unpacks && i < len(sources); i++ {
			contents, err := sources[i].entry().unpack(s.build.Context.account)
			if err != nil {
				return keepLimit(err, "unpacking "+sources[i].name+": ")
			}
			if contents != nil {
				defer contents.Close()
				sources[i] = source{files: contents, path: ".", keepOwners: true, unpacked: true}
			}
		}
		return cmp.Or(s.copyInto(ctx, box, sources, to), s.checkUnchanged(c.SourcesAndDest, digests))
	})
}
