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
	"github.com/epochvol/epochvol/internal/device"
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
	if err == nil {
		_, err = exec.LookPath("dmsetup")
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
	request.IsBlockAligned = true
	status, err := addAttachment(ctx, directory, request)
	if err != nil {
		return attach.Status{}, err
	}
	plaintext, err := openPlaintext(ctx, directory, status, key)
	if err != nil {
		_, removalErr := removeAttachment(context.WithoutCancel(ctx), directory, attach.RemoveRequest{Name: request.Name})
		return attach.Status{}, errors.Join(fmt.Errorf("open %s: %w", request.Name, err), removalErr)
	}
	status.Device, status.SizeBytes = plaintext.DevicePath, uint64(plaintext.SizeBytes)
	return status, nil
}

// openPlaintext touches no other volume, even if a concurrent removal frees the device's number.
func openPlaintext(
	ctx context.Context, directory string, status attach.Status, key []byte,
) (plaintext blockformat.Formatter, err error) {
	volume := blockformat.Formatter{DevicePath: status.Device, SizeBytes: int64(status.SizeBytes), VolumeID: status.VolumeID}
	volume.HasData = func(offset, length int64) (bool, error) {
		return attach.HasData(ctx, directory, status.Name, offset, length)
	}
	added, err := device.FindDevice(status.Device, status.Name)
	if added != nil {
		err = added.RunWhileOpen(func() (err error) {
			plaintext, err = volume.OpenLUKS(key, status.IsReadOnly)
			return err
		})
	}
	if err == nil && plaintext.DevicePath == "" {
		err = device.ErrDisconnected
	}
	return plaintext, err
}
