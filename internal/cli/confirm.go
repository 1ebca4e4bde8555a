package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
)

const maxAnswerBytes = 1024

// addYesFlag adds --yes to command and returns its value.
func addYesFlag(command *cobra.Command) *bool {
	return command.Flags().BoolP("yes", "y", false, "do not ask for confirmation")
}

// requestConfirmation asks question on standard error and reads one line from standard input.
// It returns nil only if isPreconfirmed is set or the answer is "y" or "yes".
func (a *application) requestConfirmation(ctx context.Context, isPreconfirmed bool, question string) error {
	if isPreconfirmed {
		return nil
	}
	_, _ = fmt.Fprintf(a.stderr, "%s [y/N] ", escapeText(question))
	// A read of standard input cannot be cancelled, so it runs in a goroutine.
	answers := make(chan string, 1)
	go func() {
		// A read error is equivalent to end of input.
		answer, _ := bufio.NewReader(io.LimitReader(a.stdin, maxAnswerBytes)).ReadString('\n')
		answers <- answer
	}()
	select {
	case <-ctx.Done():
		a.printNotice("")
		return fmt.Errorf("not confirmed: %w", context.Cause(ctx))
	case answer := <-answers:
		if answer == "" {
			a.printNotice("")
			return errors.New("not confirmed: standard input has no answer; pass --yes to skip the prompt")
		}
		if answer = strings.ToLower(strings.TrimSpace(answer)); answer != "y" && answer != "yes" {
			return errors.New("not confirmed: nothing was changed")
		}
		return nil
	}
}
