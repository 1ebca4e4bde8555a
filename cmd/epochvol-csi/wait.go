package main

import (
	"errors"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/epochvol/epochvol/internal/clock"
)

const lockPollInterval = 200 * time.Millisecond

// newWaitCommand runs before `attachment serve`, which would exit while its predecessor runs. The
// kubelet would then delay its restart, and so the node's I/O, by up to five minutes.
func newWaitCommand() *cobra.Command {
	return &cobra.Command{
		Use: "wait-until-unserved DIRECTORY", Short: "Wait until no 'epochvol attachment serve' uses a directory",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			directory, err := os.Open(arguments[0])
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			defer directory.Close()
			for {
				err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
				if !errors.Is(err, unix.EWOULDBLOCK) || !clock.SleepFor(command.Context(), lockPollInterval) {
					return err
				}
			}
		},
	}
}
