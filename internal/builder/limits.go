package builder

import (
	"context"
	"regexp"
	"strings"
	"time"

	"github.com/moby/buildkit/frontend/dockerfile/shell"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/quota"
)

// A Dockerfile, its archives and the programs that it runs are all hostile, and a gateway builds for many.
const (
	// maxText bounds a Dockerfile, a .dockerignore, and a line of /etc/passwd.
	maxText = 1 << 20
	// maxWord bounds one word once its variables are replaced.
	maxWord = 2 * maxText
	// maxExpanded bounds what variables add to all words of a build.
	maxExpanded = 8 << 20
	// maxSubstitutions bounds those like ${A:-b}, into each of which BuildKit's lexer recurses.
	maxSubstitutions = 4096

	// Linux's own, and those for all the files that a build holds at once, implied directories included.
	maxPath              = 4096
	maxEntries, maxNames = 1 << 20, 64 << 20
	// maxMatches bounds the paths that a wildcard matches in another stage, where links can make a few files many.
	maxMatches = 16 << 20
	// maxArchive bounds the contents of one archive.
	maxArchive = 8 << 30
	// maxWindow is the most that zstd itself uses for decompressing without being asked to.
	maxWindow = 128 << 20

	// About what these take of a build's memory.
	bytesPerEntry, bytesPerVariable, bytesPerArchive, bytesPerSourceByte = 256, 64, 64 << 10, 64
)

// All builds of a process share these. A build may wait for another's step, so none waits here for long.
var (
	memoryPool = &quota.Pool{What: "memory for one build", Size: 256 << 20, Most: 384 << 20, Patience: time.Minute}
	diskPool   = &quota.Pool{What: "disk for one build's archives", Size: 4 * maxArchive, Most: 2 * maxArchive, Patience: time.Minute}
)

// usage is what some files take.
type usage struct{ entries, names, memory, disk int64 }

func (u *usage) add(other usage, sign int64) {
	u.entries += sign * other.entries
	u.names += sign * other.names
	u.memory += sign * other.memory
	u.disk += sign * other.disk
}

// An account is what one build holds. It belongs to the build's context, and is for one goroutine.
type account struct {
	memory, disk *quota.Account
	held         usage
}

func newAccount() *account { return &account{memory: memoryPool.Open(), disk: diskPool.Open()} }

func (a *account) take(u usage) error {
	if a.held.entries+u.entries > maxEntries || a.held.names+u.names > maxNames {
		return tooLarge("a build holds at most %d files at once, and %d MiB of their paths", maxEntries, maxNames>>20)
	}
	ctx := context.Background() // the pools' patience bounds the wait
	if err := a.memory.Take(ctx, u.memory); err != nil {
		return err
	}
	if err := a.disk.Take(ctx, u.disk); err != nil {
		a.memory.Return(u.memory)
		return err
	}
	a.held.add(u, 1)
	return nil
}

func (a *account) giveBack(u usage) {
	a.memory.Return(u.memory)
	a.disk.Return(u.disk)
	a.held.add(u, -1)
}

func tooLarge(format string, args ...any) error {
	return api.Errorf(api.LimitExceeded, format, args...)
}

// keepLimit makes an error Invalid, unless it is that of a limit or of a full pool.
func keepLimit(err error, prefix string) error {
	failure := api.FailureOf(err)
	if failure.Kind == api.LimitExceeded || failure.Kind == api.Refused {
		return api.Errorf(failure.Kind, "%s%s", prefix, failure.Message)
	}
	return invalid("%s%s", prefix, failure.Message)
}

// The lexer recurses at a ${ that is not a plain variable's, and a continued line may end between its two characters.
var plainVariable, continuedDollar = regexp.MustCompile(`\$\{\w+\}`), regexp.MustCompile("\\$[\\\\`]\\s*\n")

// checkSize comes before parsing, which also runs the lexer.
func checkSize(dockerfile string) error {
	if len(dockerfile) > maxText {
		return tooLarge("a Dockerfile has at most %d MiB; put large files in the build context", maxText>>20)
	}
	count := func(pattern *regexp.Regexp) int { return len(pattern.FindAllStringIndex(dockerfile, -1)) }
	if strings.Count(dockerfile, "${")-count(plainVariable)+count(continuedDollar) > maxSubstitutions {
		return tooLarge("a Dockerfile has at most %d substitutions that are not a plain variable", maxSubstitutions)
	}
	return nil
}

// replaceAll matches the start of ${NAME//pattern/replacement}, and the rest too if the replacement is plain text.
var replaceAll = regexp.MustCompile("\\$\\{(\\$|[^${}/]*)//(?:[^$'\"\\\\`}/]*/([^$'\"\\\\`}]*)(\\}))?")

// meteredScope gives the lexer no value that might take a word past maxWord. The lexer cannot be stopped in any other way.
type meteredScope struct {
	variables
	size int // at least the length of all that the lexer has made
	// replacements has the variables in which all matches are replaced, with the longest replacement, or -1 if that is not plain.
	replacements map[string]int
}

func (m *meteredScope) Get(name string) (string, bool) {
	value, ok := m.variables[name]
	replacement := m.replacements[name]
	if replacement < 0 {
		replacement = m.size
	}
	if m.size <= maxWord {
		m.size += len(value) + (len(value)+1)*replacement
	}
	if m.size > maxWord {
		return "", ok
	}
	return value, ok
}

// expandWith replaces the variables in a word.
func (d *dockerBuild) expandWith(lex *shell.Lex, word string, scope variables) (string, error) {
	expanded, err := expandWord(lex, word, scope, &d.expanded)
	if err != nil {
		return "", err
	}
	return expanded, d.hold(max(0, len(expanded)-len(word)))
}

// Expand replaces variables as a Dockerfile does, in text whose quotes and backslashes stand for themselves,
// but for a backslash before a $. It adds to total, which counts against a limit for the whole build.
func Expand(text string, env map[string]string, total *int) (string, error) {
	if err := checkSize(text); err != nil {
		return "", err
	}
	lex := shell.NewLex('\\')
	lex.SkipProcessQuotes = true
	return expandWord(lex, strings.NewReplacer(`\$`, `\$`, `\`, `\\`).Replace(text), env, total)
}

func expandWord(lex *shell.Lex, word string, scope variables, total *int) (string, error) {
	metered := &meteredScope{variables: scope, size: len(word), replacements: map[string]int{}}
	for _, found := range replaceAll.FindAllStringSubmatch(word, -1) {
		if name, plain := found[1], found[3] != ""; !plain {
			metered.replacements[name] = -1
		} else if metered.replacements[name] >= 0 {
			metered.replacements[name] = max(metered.replacements[name], len(found[2]))
		}
	}
	expanded, _, err := lex.ProcessWord(word, metered)
	*total += max(0, len(expanded)-len(word))
	switch {
	case metered.size > maxWord || *total > maxExpanded:
		return "", tooLarge("variables may expand to at most %d MiB in a build, and %d MiB in one word", maxExpanded>>20, maxWord>>20)
	case err != nil:
		return "", invalid("%v", err)
	}
	return expanded, nil
}
