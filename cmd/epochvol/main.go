// Command epochvol runs and administers a block storage cluster whose volumes survive the loss of a region.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/epochvol/epochvol/internal/cli"
)

func main() {
	ctx, stopNotifications := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command. A second one terminates the process.
	context.AfterFunc(ctx, stopNotifications)
	os.Exit(cli.RunCommandLine(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
