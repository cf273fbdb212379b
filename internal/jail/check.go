package jail

import (
	"errors"
	"os"
)

// Check names what this process lacks to run sandboxes.
func Check() error {
	if os.Geteuid() != 0 {
		return errors.New("a host must run as root")
	}
	_, err := OwnCgroup()
	return err
}
