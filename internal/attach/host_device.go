package attach

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochvol/epochvol/client"
	"github.com/epochvol/epochvol/internal/device"
)

// lastCloseTimeout is how long a removal waits for a program that has the device open. udev opens a
// device after each change, and reads it.
const lastCloseTimeout = 5 * time.Second

// hostDevice is the part of device.Device that an entry uses.
type hostDevice interface {
	kernelDevice
	GetPath() string
	GetGeneration() uint64
	IsRemoved() bool
	DisconnectNow() error
	DisconnectIfUnused(context.Context) error
}

// checkCachedGeneration refuses proxy if the kernel may have cached the data of another generation.
func (e *entry) checkCachedGeneration(proxy *Proxy) error {
	if e.device == nil || e.device.GetGeneration() == proxy.getGeneration() {
		return nil
	}
	return fmt.Errorf("%w: volume %q went from generation %d to %d while no process served %s",
		client.ErrGenerationChanged, e.Name, e.device.GetGeneration(), proxy.getGeneration(), e.device.GetPath())
}

// serveDevice serves the kernel's device until ctx ends, or the device can never be connected again.
func (e *entry) serveDevice(ctx context.Context) error {
	proxy := e.proxy
	// The server outlasts maintainDevice, whose change of the size waits for the server's replies.
	serverContext, stopServer := context.WithCancel(context.WithoutCancel(ctx))
	serverResult := make(chan error)
	go func() { serverResult <- proxy.server.ServeConnections(serverContext, proxy.listener) }()
	defer context.AfterFunc(ctx, func() {
		if proxy.Device != nil && errors.Is(context.Cause(ctx), errRemoved) {
			proxy.Device.SuspendAttachment() // Those replies then need no owner.
		}
	})()

	kernel := kernelClient{proxy: proxy, createDevice: e.createDevice}
	if e.device != nil {
		kernel.device = e.device
	}
	var permanentError error
	kernel.maintainDevice(ctx, func(err error) bool {
		if e.isPermanent(err) {
			permanentError = err
			return false
		}
		e.recordDeviceCheck(kernel.sizeBytes, err)
		return true
	})
	stopServer()
	return cmp.Or(<-serverResult, permanentError)
}

func (e *entry) createDevice(export device.Export) (kernelDevice, error) {
	identity := device.Identity{Name: e.Name, ID: e.DeviceID, Generation: e.proxy.getGeneration()}
	created, err := device.CreateDevice(identity, export)
	if err != nil {
		return nil, err
	}
	e.host.opener.logger.Info("created a device", "attachment", e.Name, "device", created.GetPath())
	e.host.mutex.Lock()
	defer e.host.mutex.Unlock()
	e.device = created
	return created, nil
}

func (e *entry) recordDeviceCheck(sizeBytes uint64, err error) {
	var message string
	if err != nil {
		message = err.Error()
	}
	if message != e.lastError {
		e.logError("updating the device failed", err)
	}
	e.host.mutex.Lock()
	e.deviceSizeBytes, e.lastError = sizeBytes, message
	e.host.mutex.Unlock()
	e.reportResult(err)
}

// deviceResult is the outcome of an attempt to serve an entry.
type deviceResult struct {
	status Status
	err    error
}

// reportResult does not block. Only the first result has a receiver, which is addAttachment.
func (e *entry) reportResult(err error) {
	if len(e.firstResult) < cap(e.firstResult) {
		e.host.mutex.Lock()
		defer e.host.mutex.Unlock()
		e.firstResult <- deviceResult{e.getStatus(), err}
	}
}

// disconnectDevice requires that the entry no longer serves.
func (e *entry) disconnectDevice() error {
	if e.device == nil {
		return nil
	}
	return e.device.DisconnectNow()
}

// disconnectUnusedDevice returns ErrInUse if the device is mounted or open.
func (e *entry) disconnectUnusedDevice(ctx context.Context) error {
	e.host.mutex.Lock()
	present := e.device
	e.host.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, lastCloseTimeout)
	defer cancel()
	err := present.DisconnectIfUnused(ctx)
	if errors.Is(err, device.ErrOpen) {
		return fmt.Errorf("%s is %w: %w; --force fails its I/O", e.Name, ErrInUse, err)
	}
	return err
}
