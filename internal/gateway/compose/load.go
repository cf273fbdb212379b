package compose

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/compose-spec/compose-go/v2/dotenv"
	"github.com/compose-spec/compose-go/v2/graph"
	"github.com/compose-spec/compose-go/v2/loader"
	"github.com/compose-spec/compose-go/v2/override"
	"github.com/compose-spec/compose-go/v2/template"
	"github.com/compose-spec/compose-go/v2/types"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
)

// The library would read `include`, `extends` and files of variables from the gateway's own disk. So it is given the contents of
// each compose file, and this file finds the others in the request.

// Bounds on one request (rule 11).
const (
	maxRequestBytes = 1 << 20
	// maxLoads counts a file each time that it is included.
	maxLoads = 64
	// maxExpanded bounds the values of all uses of variables, as each may double the last.
	maxExpanded = 4 << 20
	maxEnvLines = 2000
)

const projectName = "task"

// A reading is one call of Read.
type reading struct {
	*api.ReadComposeRequest
	wanted                   []string
	loads, expanded, aliases int
}

var errWanted = errors.New("a file is needed that the request lacks")

// readFiles is Read, in the process that reader.go starts.
func readFiles(ctx context.Context, req *api.ReadComposeRequest) (*api.ComposeProject, error) {
	r := &reading{ReadComposeRequest: req}
	services, err := r.services(ctx)
	switch {
	case len(r.wanted) > 0:
		return &api.ComposeProject{Wanted: r.wanted}, nil
	case r.expanded > maxExpanded:
		return nil, invalid("the variables of %s come to over %d MiB", req.Paths[0], maxExpanded>>20)
	case err != nil && api.KindOf(err) != api.Invalid: // it is the library's
		return nil, invalid("%s: %.2000v", req.Paths[len(req.Paths)-1], err)
	}
	for _, service := range services {
		if err := checkText(service); err != nil {
			return nil, ofService(service.Container.GetName(), err)
		}
	}
	return &api.ComposeProject{Services: services}, err
}

// checkText refuses what no answer can hold, which would look like a fault of the cluster's.
func checkText(service *api.ComposeService) error {
	for name, value := range service.Container.GetEnv() {
		if !utf8.ValidString(value) {
			return invalid("its variable %q is not UTF-8", name)
		}
	}
	if _, err := proto.Marshal(service); err != nil {
		return invalid("one of its settings is not UTF-8: %v", err)
	}
	return nil
}

func (r *reading) services(ctx context.Context) ([]*api.ComposeService, error) {
	directory := cmp.Or(r.Directory, path.Dir(r.Paths[0]))
	model, env, err := r.model(ctx, types.IncludeConfig{Path: r.Paths, ProjectDirectory: directory}, r.Variables)
	if err == nil {
		err = cmp.Or(checkSupported(model), checkCount(model))
	}
	if err != nil {
		return nil, err
	}
	model["name"] = projectName
	if model, err = loader.Normalize(model, env); err != nil {
		return nil, err
	}
	details := types.ConfigDetails{WorkingDir: directory, Environment: env}
	options := loader.ToOptions(&details, []func(*loader.Options){r.confine, loader.WithProfiles(strings.Fields(strings.ReplaceAll(env["COMPOSE_PROFILES"], ",", " ")))})
	project, err := loader.ModelToProject(model, options, details)
	if err != nil {
		return nil, err
	}
	if err := graph.CheckCycle(project); err != nil {
		return nil, err
	}
	return r.convert(project)
}

// checkCount refuses too many services before the library looks for cycles among them, which follows every path.
// Those with profiles are counted by convert, once it is known which are on.
func checkCount(model map[string]any) error {
	services, _ := model["services"].(map[string]any)
	count := 0
	for _, service := range services {
		if settings, _ := service.(map[string]any); isUnset(settings["profiles"]) {
			count++
		}
	}
	if count > api.MaxContainers {
		return wrongCount(count)
	}
	return nil
}

func wrongCount(services int) error {
	return invalid("a compose file must have between 1 and %d services, and has %d", api.MaxContainers, services)
}

// file returns the contents of one of the client's files, or nil if an optional one does not exist.
func (r *reading) file(name string, optional bool) ([]byte, error) {
	switch text, sent := r.Files[name]; {
	case sent:
		return append([]byte{}, text...), nil // to the library, nil means that it is to read the file
	case !slices.Contains(r.Missing, name):
		if !slices.Contains(r.wanted, name) {
			r.wanted = append(r.wanted, name)
		}
		return nil, errWanted
	case optional:
		return nil, nil
	}
	return nil, invalid("there is no file %s", name)
}

// model merges compose files and all that they include, and returns the variables that it has used. The paths are absolute.
func (r *reading) model(ctx context.Context, from types.IncludeConfig, variables types.Mapping) (map[string]any, types.Mapping, error) {
	if r.loads += len(from.Path); r.loads > maxLoads || len(from.Path) == 0 {
		return nil, nil, invalid("`include` has a cycle, names no file, or names over %d", maxLoads)
	}
	details := types.ConfigDetails{WorkingDir: cmp.Or(from.ProjectDirectory, path.Dir(from.Path[0])), Environment: variables.Clone()}
	var errs []error
	var names []string
	for i, name := range from.Path {
		text, err := r.file(name, false)
		// The library remembers names for ever.
		details.ConfigFiles = append(details.ConfigFiles, types.ConfigFile{Filename: fmt.Sprintf("<file %d>", i), Content: text})
		errs, names = append(errs, err, r.checkAliases(name, text)), append(names, details.ConfigFiles[i].Filename, name)
	}
	envFiles, fromFiles := from.EnvFile, types.Mapping{}
	if len(envFiles) == 0 {
		envFiles = []string{path.Join(details.WorkingDir, ".env")}
	}
	for _, name := range envFiles {
		errs = append(errs, r.readVariables(fromFiles, name, len(from.EnvFile) == 0, variables))
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, nil, err
	}
	details.Environment.Merge(fromFiles)
	model, err := loader.LoadModelWithContext(ctx, details, r.confine, func(o *loader.Options) {
		o.SkipNormalization = true
		named := details.Environment["COMPOSE_PROJECT_NAME"] // or else the file's `name` gives that variable
		o.SetProjectName(cmp.Or(named, projectName), named != "")
	})
	if err != nil {
		text := strings.NewReplacer(names...).Replace(err.Error())
		if last := from.Path[len(from.Path)-1]; !strings.Contains(text, last) {
			text = last + ": " + text
		}
		return nil, nil, invalid("%.2000s", text)
	}
	model, err = r.withIncluded(ctx, model, details)
	return model, details.Environment, err
}

// withIncluded returns model laid over the files that it includes.
func (r *reading) withIncluded(ctx context.Context, model map[string]any, details types.ConfigDetails) (map[string]any, error) {
	var includes []types.IncludeConfig
	if err := loader.Transform(model["include"], &includes); err != nil {
		return nil, err
	}
	delete(model, "include")
	absolute := func(name string) string {
		if name == "" || path.IsAbs(name) {
			return name
		}
		return path.Join(details.WorkingDir, name)
	}
	for _, include := range includes {
		for _, names := range [][]string{include.Path, include.EnvFile} {
			for i := range names {
				names[i] = absolute(names[i])
			}
		}
		include.ProjectDirectory = absolute(include.ProjectDirectory)
		included, _, err := r.model(ctx, include, details.Environment)
		if errors.Is(err, errWanted) {
			continue // to ask for the others' files too
		}
		if err == nil {
			err = checkAmendments(included, model, details.ConfigFiles)
		}
		if err == nil {
			model, err = override.Merge(included, model)
		}
		if err == nil {
			model, err = override.EnforceUnicity(model)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(r.wanted) > 0 {
		return nil, errWanted
	}
	return model, nil
}

var mergeTag = regexp.MustCompile(`(?m)^[^#]*\s!(?:override|reset)\b`)

// checkAmendments refuses the changes to an included service that would be misread. By now each file has been loaded by itself,
// which has filled in the defaults of a `build` and used up the tags.
func checkAmendments(included, model map[string]any, files []types.ConfigFile) error {
	theirs, _ := included["services"].(map[string]any)
	ours, _ := model["services"].(map[string]any)
	hasTags := slices.ContainsFunc(files, func(file types.ConfigFile) bool { return mergeTag.Match(file.Content) })
	for _, name := range slices.Sorted(maps.Keys(theirs)) {
		was, _ := theirs[name].(map[string]any)
		now, amended := ours[name].(map[string]any)
		switch {
		case !amended || reflect.DeepEqual(was, now):
		case was["build"] != nil && now["build"] != nil && !reflect.DeepEqual(was["build"], now["build"]):
			return unsupported("a change to the `build` of the included service %s", name)
		case hasTags:
			return unsupported("`!override` or `!reset` in a file that changes the included service %s", name)
		}
	}
	return nil
}

// confine keeps the library from reading any file.
func (r *reading) confine(o *loader.Options) {
	o.SetProjectName(projectName, true)
	o.SkipInclude, o.SkipResolveEnvironment, o.SkipResolveLabels = true, true, true
	o.ResourceLoaders, o.Interpolate.Substitute = []loader.ResourceLoader{noFiles{}}, r.substitute
}

type noFiles struct{}

func (noFiles) Accept(string) bool { return true }
func (noFiles) Dir(string) string  { return "" }

func (noFiles) Load(context.Context, string) (string, error) {
	return "", errors.New("Forkyard does not support `extends` with a `file`") //nolint:staticcheck // it is a name
}

// bareVariable matches one that has no default, and an escaped dollar.
var bareVariable = regexp.MustCompile(`\$(?:\$|([A-Za-z_]\w*)|\{(\w+)\})`)

// substitute refuses an unset variable. Compose would warn, and nobody reads a trial's warnings.
func (r *reading) substitute(text string, lookUp template.Mapping) (string, error) {
	for _, match := range bareVariable.FindAllStringSubmatch(text, -1) {
		name := match[1] + match[2]
		if _, set := lookUp(name); name != "" && !set {
			return "", fmt.Errorf("the variable %s is unset, and has no default", name)
		}
	}
	return template.Substitute(text, r.bounded(lookUp))
}

// bounded gives empty values once there have been too many bytes of them. Read then fails.
func (r *reading) bounded(lookUp func(string) (string, bool)) func(string) (string, bool) {
	return func(name string) (string, bool) {
		value, set := lookUp(name)
		if r.expanded += len(value); r.expanded > maxExpanded {
			value = ""
		}
		return value, set
	}
}

// usesUnset reports whether an unset variable with no default reaches an assignment's value. One that is quoted, escaped or in a
// branch that is not taken does not. So it evaluates the assignment with a marker in the place of each.
func usesUnset(assignment string, lookUp func(string) (string, bool)) bool {
	const standIn, marker = "FORKYARD_UNSET_VARIABLE", "\x00unset"
	marked := bareVariable.ReplaceAllStringFunc(assignment, func(use string) string {
		if _, set := lookUp(strings.Trim(use, "${}")); set || use == "$$" {
			return use
		}
		return "$" + standIn
	})
	if marked == assignment {
		return false
	}
	values, _ := dotenv.UnmarshalWithLookup(marked, func(name string) (string, bool) { // it has been parsed once
		if strings.HasPrefix(name, standIn) { // the text that followed a closing brace has joined the name
			return marker, true
		}
		return lookUp(name)
	})
	return slices.ContainsFunc(slices.Collect(maps.Values(values)), func(value string) bool { return strings.Contains(value, marker) })
}

// readVariables adds those of a file to found. It parses one assignment at a time, so that every use of a variable is counted.
func (r *reading) readVariables(found types.Mapping, name string, optional bool, given types.Mapping) error {
	text, err := r.file(name, optional)
	if err != nil {
		return err
	}
	lookUp := r.bounded(func(name string) (string, bool) {
		if value, set := given[name]; set {
			return value, true
		}
		return found.Resolve(name)
	})
	lines := slices.Collect(strings.Lines(string(text)))
	if len(lines) > maxEnvLines {
		return invalid("%s has over %d lines", name, maxEnvLines)
	}
	first := 0
	for i := range lines {
		var assigned map[string]string
		assignment := strings.TrimPrefix(strings.Join(lines[first:i+1], ""), "\ufeff")
		if assigned, err = dotenv.UnmarshalWithLookup(assignment, lookUp); err == nil {
			if usesUnset(assignment, lookUp) { // its name may be part of a secret
				return invalid("line %d of %s uses a variable that is unset, and has no default", first+1, name)
			}
			maps.Copy(found, assigned)
			first = i + 1
		} else if r.expanded += len(lines[i]) * (i - first); r.expanded > maxExpanded { // a value may have several lines
			break
		}
	}
	if err != nil {
		return invalid("%s cannot be read from line %d on", name, first+1) // the library's error may show a secret
	}
	return nil
}
