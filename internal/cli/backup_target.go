package cli

import (
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochvol/epochvol/internal/backup"
	"github.com/epochvol/epochvol/internal/backup/objectstore"
)

const (
	backupProgressInterval = 200 * time.Millisecond
	// backupMemoryBytes keeps the garbage of uploads, whose live data is about half of it, from doubling it.
	backupMemoryBytes = 384 << 20
)

// backupTargetFlags select where backups are stored.
type backupTargetFlags struct {
	command      *cobra.Command
	url, keyFile string
	options      objectstore.Options
}

// addBackupTargetFlags adds the required flag urlFlagName, and its companions.
func addBackupTargetFlags(command *cobra.Command, urlFlagName string) *backupTargetFlags {
	f, flags := &backupTargetFlags{command: command}, command.Flags()
	flags.StringVar(&f.url, urlFlagName, "", "`URL` of the backups: s3://BUCKET/PREFIX or file:///DIRECTORY")
	flags.StringVar(&f.options.Endpoint, "endpoint", "",
		"`URL` of the S3 server (default $AWS_ENDPOINT_URL, or Amazon S3)")
	flags.StringVar(&f.options.CredentialsFile, "credentials-file", "",
		"`file` with S3 credentials, in the format of ~/.aws/credentials")
	flags.StringVar(&f.keyFile, "key-file", "", "`file` with encryption keys, of which the first encrypts new backups")
	_ = command.MarkFlagRequired(urlFlagName) // This fails only for an unknown flag.
	return f
}

func (f *backupTargetFlags) openTarget() (*backup.Target, error) {
	// An unset variable in a script must not turn encryption off, or select another server.
	for _, name := range []string{"key-file", "endpoint", "credentials-file"} {
		if flag := f.command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
			return nil, errors.New("--" + name + " is empty")
		}
	}
	store, err := objectstore.OpenStore(f.url, f.options)
	if err != nil {
		return nil, err
	}
	return backup.OpenTarget(store, f.keyFile)
}

// runOnBackupTarget runs operation, and shows its notices and its progress in percent.
func (a *application) runOnBackupTarget(
	flags *backupTargetFlags, description string, operation func(*backup.Target) error,
) error {
	target, err := flags.openTarget()
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		defer debug.SetMemoryLimit(debug.SetMemoryLimit(backupMemoryBytes))
	}
	notices, result := make(chan string), make(chan error)
	target.ReportNotice = func(format string, arguments ...any) { notices <- fmt.Sprintf(format, arguments...) }
	go func() { result <- operation(target) }()

	reporter, progress := a.startProgress(description, 100), &target.Progress
	defer reporter.Close()
	ticker := time.NewTicker(backupProgressInterval)
	defer ticker.Stop()
	for {
		select {
		case notice := <-notices:
			a.printNotice("%s", notice)
		case <-ticker.C:
			// 100 would remove the bar before the last step.
			percent := min(99, 100*float64(progress.CompletedBytes.Load())/float64(max(progress.TotalBytes.Load(), 1)))
			reporter.setCompleted(int64(percent),
				"percent; "+formatByteCount(progress.TransferredBytes.Load())+" copied")
		case err := <-result:
			if err != nil {
				return fmt.Errorf("%s: %w", description, err)
			}
			return nil
		}
	}
}
