package bench

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/forkyard/forkyard/internal/bench/report"
)

// recorder keeps in a directory what a long run has seen so far, so that one which is stopped early can still be explained.
type recorder struct {
	dir      string
	file     *os.File
	troubles *slog.Logger
}

// recordIn has config's run write to dir.
func (config *Config) recordIn(dir string) (*recorder, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := os.Create(filepath.Join(dir, "troubles.log"))
	if err != nil {
		return nil, err
	}
	r := &recorder{dir, file, slog.New(slog.NewTextHandler(file, nil))}
	config.OnFailure = func(err error) { r.troubles.Error("failed", "err", err) }
	config.OnSetback = func(err error) { r.troubles.Warn("setback", "err", err) }
	config.OnPhase = r.save
	return r, nil
}

func (r *recorder) save(soFar *report.Report) error {
	path := filepath.Join(r.dir, "report.json")
	data, err := soFar.SoFar()
	if err := errors.Join(err, os.WriteFile(path+".part", data, 0o644)); err != nil {
		return err
	}
	return os.Rename(path+".part", path)
}

// setback tells of a refusal, a retry or an interruption, after which the run carries on.
func (config *Config) setback(err error) {
	if config.OnSetback != nil {
		config.OnSetback(err)
	}
}
