package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/blockformat"
)

// readEncryptionKey checks all that it can before the attachment, which may fence another host.
func (a *application) readEncryptionKey(path string, request attach.AddRequest) ([]byte, error) {
	if !request.IsDevice || request.IsShared {
		return nil, errors.New("--key-file requires --device, and excludes --shared")
	}
	input := a.stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("read --key-file: %w", err)
		}
		defer file.Close()
		input = file
	}
	key, err := io.ReadAll(io.LimitReader(input, blockformat.MaxKeyBytes+1))
	if err == nil {
		err = blockformat.ValidateKey(key)
	}
	if err == nil {
		_, err = exec.LookPath("cryptsetup")
	}
	if err != nil {
		return nil, fmt.Errorf("--key-file %s: %w", path, err)
	}
	return key, nil
}

// addEncryptedDevice returns a status whose Device is the plaintext. It removes the attachment after a failure.
func (a *application) addEncryptedDevice(
	ctx context.Context, directory string, request attach.AddRequest, keyPath string,
) (attach.Status, error) {
	key, err := a.readEncryptionKey(keyPath, request)
	if err != nil {
		return attach.Status{}, err
	}
	previous, err := attach.FindAttachment(ctx, directory, request.Name)
	if err != nil {
		return attach.Status{}, err
	}
	if previous.State == "failed" && previous.Device != "" { // The mapping would keep that device open.
		if err := blockformat.CloseLUKSWhenUnused(previous.Device); err != nil {
			return attach.Status{}, err
		}
	}
	status, err := attach.AddAttachment(ctx, directory, request)
	if err != nil {
		return attach.Status{}, err
	}
	volume := blockformat.Formatter{DevicePath: status.Device, SizeBytes: int64(status.SizeBytes), VolumeID: status.VolumeID}
	volume.HasData = func(offset, length int64) (bool, error) {
		return attach.HasData(ctx, directory, status.Name, offset, length)
	}
	plaintext, err := volume.OpenLUKS(key, status.IsReadOnly)
	if err != nil {
		_, removalErr := removeAttachment(context.WithoutCancel(ctx), directory, attach.RemoveRequest{Name: request.Name})
		return attach.Status{}, errors.Join(fmt.Errorf("open %s: %w", request.Name, err), removalErr)
	}
	status.Device, status.SizeBytes = plaintext.DevicePath, uint64(plaintext.SizeBytes)
	return status, nil
}

// removeAttachment also closes the mapping of --key-file. A forced removal fails the device's I/O first,
// because the close waits for that.
func removeAttachment(ctx context.Context, directory string, request attach.RemoveRequest) (attach.Status, error) {
	status, err := attach.FindAttachment(ctx, directory, request.Name)
	if err == nil && status.Device != "" && !request.IsForced {
		if err = blockformat.CloseLUKS(status.Device); err != nil {
			err = fmt.Errorf("close the mapping of %s: %w; --force fails its I/O", request.Name, err)
		}
	}
	if err == nil {
		status, err = attach.RemoveAttachment(ctx, directory, request)
	}
	if err == nil && status.Device != "" && request.IsForced {
		err = blockformat.CloseLUKSWhenUnused(status.Device)
	}
	return status, err
}
