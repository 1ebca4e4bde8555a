package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochvol/epochvol/internal/attach"
	"github.com/epochvol/epochvol/internal/blockformat"
	"github.com/epochvol/epochvol/internal/device"
)

// A mapping is named after /dev/nbdN, and that number can go to another volume at any time. So a command
// changes a mapping only in device.Device.RunWhileOpen, for a device that has the attachment's name.

// findMappedDevice returns nil unless status has a device with a mapping of --key-file.
func findMappedDevice(status attach.Status) (*device.Device, error) {
	if status.Device == "" {
		return nil, nil
	}
	if hasMapping, err := blockformat.HasMapping(status.Device); !hasMapping {
		return nil, err
	}
	return device.FindDevice(status.Device, status.Name)
}

// closeEndedMapping closes the mapping of the device of previous at its last close, unless that
// device still serves its attachment. A mapping would keep the key in the kernel, and the device open.
func closeEndedMapping(ctx context.Context, directory string, previous attach.Status) error {
	mapped, err := findMappedDevice(previous)
	if mapped == nil {
		return err
	}
	present, err := attach.FindAttachment(context.WithoutCancel(ctx), directory, previous.Name)
	if err != nil || present.Device == previous.Device && present.State != "failed" {
		return err
	}
	return mapped.RunWhileOpen(func() error { return blockformat.CloseLUKSWhenUnused(previous.Device) })
}

// addAttachment also closes the mapping of a failed attachment that it replaces.
func addAttachment(ctx context.Context, directory string, request attach.AddRequest) (attach.Status, error) {
	previous, err := attach.FindAttachment(ctx, directory, request.Name)
	if err == nil && previous.State == "failed" {
		err = closeEndedMapping(ctx, directory, previous)
	}
	if err != nil {
		return attach.Status{}, err
	}
	return attach.AddAttachment(ctx, directory, request)
}

// removeAttachment closes the mapping of --key-file if the device has ended, also after an error, and
// otherwise leaves it open. A forced removal fails the device's I/O first, because the close waits for that.
func removeAttachment(ctx context.Context, directory string, request attach.RemoveRequest) (attach.Status, error) {
	previous, err := attach.FindAttachment(ctx, directory, request.Name)
	if err != nil {
		return attach.Status{}, err
	}
	reopenMapping := func() error { return nil }
	if !request.IsForced && previous.State != "attaching" { // The host refuses that state.
		if reopenMapping, err = closeMappingReversibly(previous); err != nil {
			return attach.Status{}, fmt.Errorf("close the mapping of %s: %w; --force fails its I/O", request.Name, err)
		}
	}
	removed, err := attach.RemoveAttachment(ctx, directory, request)
	if err == nil {
		return removed, closeEndedMapping(ctx, directory, removed)
	}
	if previous.State != "failed" {
		err = errors.Join(err, reopenMapping())
	}
	return removed, errors.Join(err, closeEndedMapping(ctx, directory, previous))
}

// closeMappingReversibly precedes the host's decision, because the mapping keeps the device open, and
// only the device's last close shows that nothing else does.
func closeMappingReversibly(status attach.Status) (reopenMapping func() error, err error) {
	reopenMapping = func() error { return nil }
	mapped, err := findMappedDevice(status)
	if mapped == nil {
		return reopenMapping, err
	}
	err = mapped.RunWhileOpen(func() error {
		saved, err := blockformat.SaveMapping(status.Device)
		if err != nil {
			return err
		}
		reopenMapping = func() error { return mapped.RunWhileOpen(saved.RestoreMapping) }
		return blockformat.CloseLUKS(status.Device)
	})
	return reopenMapping, err
}
