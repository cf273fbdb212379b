package client

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// CreateCompose starts one sandbox with a container for each service of a compose file, and returns once their health checks have passed.
// Later files are laid over the first, and all see this process's variables. After a failure no sandbox is left, unless it is undecided and
// the options have a Key. A repeat with that Key finishes the start, or returns a sandbox that has started as it is. Sandbox.In chooses a container.
func (c *Client) CreateCompose(ctx context.Context, files []string, options ...Options) (*Sandbox, error) {
	project, err := c.ReadCompose(ctx, files)
	if err != nil {
		return nil, err
	}
	o := only(options)
	if o.Key != "" {
		labels := map[string]string{api.LabelStarting: "true"}
		maps.Copy(labels, o.Labels)
		o.Labels = labels
	}
	box, err := c.createContainers(ctx, project, o)
	if err != nil {
		return nil, err
	}
	if o.Key != "" {
		err = box.upOnce(ctx)
	} else if err = box.Up(ctx); err != nil {
		box.discard(ctx)
	}
	if err != nil {
		return nil, err
	}
	return box, nil
}

// upOnce is Up for a sandbox that an earlier call may have started, and that may hold work since.
func (s *Sandbox) upOnce(ctx context.Context) error {
	if starting, err := s.isStarting(ctx); err != nil || !starting {
		return err
	}
	err := s.Up(ctx)
	if err == nil {
		_, err = Call(ctx, s.client, s.client.Yard.Update, &api.UpdateRequest{Target: s.Target(), RemoveLabels: []string{api.LabelStarting}})
	}
	if err != nil && api.KindOf(err) != api.Unavailable {
		if starting, _ := s.isStarting(ctx); starting { // or another caller has finished the start meanwhile, and may be using it
			s.discard(ctx)
		}
	}
	return err
}

func (s *Sandbox) isStarting(ctx context.Context) (bool, error) {
	info, err := s.Get(ctx)
	return info.GetLabels()[api.LabelStarting] != "", err
}

// A variable's name is a word, or in `environment` may also have dots and dashes.
var word, dottedWord = regexp.MustCompile(`\w+`), regexp.MustCompile(`\w[\w.-]*`)

// ReadCompose has a gateway parse compose files, and sends it whichever others they name.
func (c *Client) ReadCompose(ctx context.Context, files []string) (*api.ComposeProject, error) {
	req := &api.ReadComposeRequest{Files: map[string][]byte{}, Variables: map[string]string{}}
	for _, name := range files {
		absolute, err := filepath.Abs(name)
		if err != nil {
			return nil, err
		}
		req.Paths = append(req.Paths, absolute)
	}
	for wanted := req.Paths; ; {
		words := []string{"COMPOSE_PROFILES", "COMPOSE_PROJECT_NAME"}
		for _, name := range wanted {
			text, err := os.ReadFile(name)
			if errors.Is(err, fs.ErrNotExist) {
				req.Missing = append(req.Missing, name)
				continue
			} else if err != nil {
				return nil, api.Errorf(api.Invalid, "%v", err)
			}
			req.Files[name], words = text, slices.Concat(words, word.FindAllString(string(text), -1), dottedWord.FindAllString(string(text), -1))
		}
		for _, name := range words {
			if value, set := os.LookupEnv(name); set {
				req.Variables[name] = strings.ToValidUTF8(value, string(utf8.RuneError))
			}
		}
		project, err := Call(ctx, c, c.Compose.Read, req)
		if wanted = project.GetWanted(); len(wanted) == 0 {
			return project, api.OlderRelease(err)
		}
	}
}

// createContainers builds the project's images under names that last only until the fork. Their steps stay cached.
func (c *Client) createContainers(ctx context.Context, project *api.ComposeProject, o Options) (*Sandbox, error) {
	builds, building := errgroup.WithContext(ctx)
	for _, service := range project.Services {
		if service.Build == nil {
			continue
		}
		name := api.TemporaryImages + service.Container.Name + ":" + NewKey()
		service.Container.Image = name
		defer c.discardImage(ctx, name)
		builds.Go(func() error {
			err := c.build(building, name, service.Build)
			if err == nil {
				return nil
			}
			failure := api.FailureOf(err)
			failure.Message = "the service " + service.Container.Name + ": " + failure.Message
			return failure.Err()
		})
	}
	if err := builds.Wait(); err != nil {
		return nil, err
	}
	spec, err := Call(ctx, c, c.Compose.Resolve, project)
	if err != nil {
		return nil, err
	}
	proto.Merge(spec, cmp.Or(o.Spec, &api.Spec{}))
	o.Spec = spec
	boxes, err := c.fork(ctx, &api.ForkRequest{Count: 1}, o)
	if err != nil {
		return nil, err
	}
	return boxes[0], nil
}

func (c *Client) discardImage(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closePatience)
	defer cancel()
	_, _ = Call(ctx, c, c.Yard.DeleteImage, &api.GetRequest{Id: name}) // it may not have been built
}

func (c *Client) build(ctx context.Context, name string, build *api.ComposeService_Build) error {
	dockerfile, err := os.ReadFile(build.Dockerfile)
	if err != nil {
		return api.Errorf(api.Invalid, "%v", err)
	}
	first := &api.BuildImageRequest{Name: name, RawDockerfile: dockerfile, Args: build.Args, Target: build.Target, Key: NewKey()}
	return c.retry(ctx, func(func()) error {
		ctx, cancel := context.WithCancel(ctx) // which tells the cluster that the tar is not whole
		defer cancel()
		stream, err := c.Yard.BuildImage(ctx)
		if err != nil {
			return err
		}
		// When Send fails, CloseAndReceive says why.
		sendErr := stream.Send(first)
		first.Repeat = true
		err = tarDirectory(build.Context, func(piece []byte) bool {
			if sendErr == nil {
				sendErr = stream.Send(&api.BuildImageRequest{Tar: piece})
			}
			return sendErr == nil
		})
		if err != nil {
			return api.Errorf(api.Invalid, "its build context: %v", err)
		}
		_, err = stream.CloseAndReceive()
		return err
	})
}

// tarDirectory gives a tar of what is in a directory to send, in pieces, for as long as that returns true.
func tarDirectory(directory string, send func([]byte) bool) error {
	r, w := io.Pipe()
	defer r.Close()
	go func() {
		archive := tar.NewWriter(w)
		w.CloseWithError(errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close()))
	}()
	for piece := make([]byte, 1<<20); ; {
		n, err := io.ReadFull(r, piece)
		if !send(piece[:n]) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			return err
		}
	}
}

// Up starts those of the containers' main commands that have yet to run, and waits for all health checks. CreateCompose has done that,
// so it is for a sandbox that has come back with its files alone.
func (s *Sandbox) Up(ctx context.Context) error {
	req := &api.UpRequest{Target: s.Target(), Save: true}
	return s.retry(ctx, func(ctx context.Context, _ func()) error {
		stream, err := s.client.Compose.Up(ctx, req)
		if err != nil {
			return err
		}
		return receive(stream, func(*api.Empty) error { return nil })
	})
}

// Containers says how each container's main command is doing.
func (s *Sandbox) Containers(ctx context.Context) ([]*api.ContainerStatus, error) {
	res, err := guestCall(ctx, s, s.client.Guest.ListCommands, s.Target())
	return res.GetContainers(), err
}
