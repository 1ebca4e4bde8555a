package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
	"github.com/epochvol/epochvol/client"
)

// An export is a directory with two files. The data file is the concatenation of the lost writes'
// bytes in sequence order. The manifest is the failover report with, for each lost write, its
// data_offset in the data file. It is written last, so its presence marks a finished export.
const (
	exportFormatVersion    = 1
	exportManifestFileName = "manifest.json"
	exportDataFileName     = "data.bin"
)

func newFailoverExportCommand(app *application) *cobra.Command {
	command := &cobra.Command{
		Use: "export NAME --dir DIRECTORY", Short: "Save the data of a volume's lost writes",
		Long: "Writes the lost writes' bytes to " + exportDataFileName + ", and the report with each write's position to " + exportManifestFileName + ".\n" +
			"The old owner must have returned. The volume is not changed.",
		Args: requireNames("volume", 1, 1), ValidArgsFunction: app.completeVolumeNames,
	}
	outputDirectory := command.Flags().String("dir", "", "output `directory`, which must be empty or absent (required)")
	_ = command.MarkFlagRequired("dir") // This fails only for an unknown flag.
	newEpoch := addEpochFlag(command)
	command.RunE = app.createAdminRunner(func(ctx context.Context, admin *client.Client, arguments []string) error {
		report, err := findFailover(ctx, admin, arguments[0], *newEpoch)
		if err != nil {
			return err
		}
		if report.GetState() != failoverStateComplete && !report.GetHasSavedWrites() {
			reason := cmp.Or(report.GetItemizationNote(), "its lost writes are available once node "+report.GetOldNode()+" has returned")
			return fmt.Errorf("the report of volume %s with new epoch %d is %s: %s",
				report.GetVolume(), report.GetNewEpoch(), report.GetState(), reason)
		}
		if err := app.exportLostWrites(ctx, admin, report, *outputDirectory); err != nil {
			return fmt.Errorf("export lost writes of volume %s: %w", report.GetVolume(), err)
		}
		if report.GetItemizationNote() != "" {
			app.printNotice("warning: the export may be incomplete: %s", report.GetItemizationNote())
		}
		return nil
	})
	return command
}

func (a *application) exportLostWrites(ctx context.Context, admin *client.Client, report *epochvolv1.Failover, outputDirectory string) (err error) {
	// Tenant data is readable by the operator only.
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return err
	}
	if existingEntries, err := os.ReadDir(outputDirectory); err != nil {
		return err
	} else if len(existingEntries) > 0 {
		return fmt.Errorf("directory %s is not empty", outputDirectory)
	}
	dataFile, err := createExportFile(outputDirectory, exportDataFileName)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, dataFile.Close()); err != nil {
			_ = os.Remove(filepath.Join(outputDirectory, exportManifestFileName))
			_ = os.Remove(dataFile.Name())
		}
	}()

	reporter := a.startProgress("export lost writes", int64(report.GetLostWriteCount()))
	defer reporter.Close()
	entries := []jsonObject{}
	var dataBytes uint64
	err = visitLostWrites(ctx, admin, report, true, func(lostWrite *epochvolv1.LostWrite) error {
		var dataOffset any // null for the kinds without data.
		if lostWrite.GetKind() == "corrupt" {
			a.printNotice("warning: the saved data of sequence %d is corrupt, and is not exported", lostWrite.GetSequence())
		} else if lostWrite.GetKind() != "zero" {
			if err := checkLostWriteData(lostWrite); err != nil {
				return err
			}
			if _, err := dataFile.Write(lostWrite.GetData()); err != nil {
				return err
			}
			dataOffset = dataBytes
			dataBytes += lostWrite.GetLength()
		}
		entries = append(entries, append(convertMessage(lostWrite), jsonMember{"data_offset", dataOffset}))
		reporter.setCompleted(int64(len(entries)), "")
		return nil
	})
	if err != nil {
		return err
	}
	if err := dataFile.Sync(); err != nil {
		return err
	}
	err = writeExportManifest(outputDirectory, jsonObject{
		{"version", exportFormatVersion}, {"data_file", exportDataFileName}, {"failover", convertMessage(report)}, {"lost_writes", entries},
	})
	if err != nil {
		return err
	}
	reporter.Close()
	a.printLine("Exported %s (%s) to %s", formatQuantity(len(entries), "lost write"), humanize.IBytes(dataBytes), outputDirectory)
	return nil
}

func checkLostWriteData(lostWrite *epochvolv1.LostWrite) error {
	checksum := crc32.Checksum(lostWrite.GetData(), crc32.MakeTable(crc32.Castagnoli))
	if uint64(len(lostWrite.GetData())) != lostWrite.GetLength() || checksum != lostWrite.GetChecksum() {
		return fmt.Errorf("sequence %d: received %d bytes with checksum %08x, expected %d bytes with checksum %08x",
			lostWrite.GetSequence(), len(lostWrite.GetData()), checksum, lostWrite.GetLength(), lostWrite.GetChecksum())
	}
	return nil
}

func createExportFile(outputDirectory, name string) (*os.File, error) {
	return os.OpenFile(filepath.Join(outputDirectory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

func writeExportManifest(outputDirectory string, manifest jsonObject) error {
	file, err := createExportFile(outputDirectory, exportManifestFileName)
	if err != nil {
		return err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(manifest), file.Sync(), file.Close()); err != nil {
		return err
	}
	directory, err := os.Open(outputDirectory)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
