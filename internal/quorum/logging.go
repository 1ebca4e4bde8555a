package quorum

import (
	"context"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// ignoredMessages holds the warnings that etcd logs at every healthy start or stop.
var ignoredMessages = []string{
	"simple token is not cryptographically signed", // There is no client listener.
	"exceeded recommended request limit",           // See maxTransactionBytes.
	"closed TCP streaming connection with remote peer",
}

// newEtcdLogger passes etcd's warnings and errors to logger, each message at most once a minute.
func newEtcdLogger(logger *slog.Logger, directory dataDirectory, flushLog func()) *zap.Logger {
	panicHook := zap.WithPanicHook(crashHook(func(message string) { panic(message) }))
	fatalHook := zap.WithFatalHook(crashHook(func(message string) {
		directory.recordStartFailure(message)
		if flushLog != nil {
			flushLog()
		}
		os.Exit(1)
	}))
	core := zapcore.NewSamplerWithOptions(slogCore{LevelEnabler: zapcore.WarnLevel, logger: logger}, time.Minute, 1, 0)
	return zap.New(core, panicHook, fatalHook)
}

// crashHook receives the message with which etcd ends the process. Unlike zap's own, that includes the error.
type crashHook func(message string)

func (h crashHook) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	parts := []string{entry.Message}
	for _, field := range fields {
		if err, isError := field.Interface.(error); isError {
			parts = append(parts, err.Error())
		}
	}
	h(strings.Join(parts, ": "))
}

// slogCore is a zapcore.Core that writes to a slog.Logger.
type slogCore struct {
	zapcore.LevelEnabler
	logger *slog.Logger
	fields []zapcore.Field
}

func (c slogCore) With(fields []zapcore.Field) zapcore.Core {
	c.fields = slices.Concat(c.fields, fields)
	return c
}

func (c slogCore) Check(entry zapcore.Entry, checked *zapcore.CheckedEntry) *zapcore.CheckedEntry {
	if !c.Enabled(entry.Level) || slices.Contains(ignoredMessages, entry.Message) {
		return checked
	}
	return checked.AddCore(entry, c)
}

func (c slogCore) Write(entry zapcore.Entry, fields []zapcore.Field) error {
	encoder := zapcore.NewMapObjectEncoder()
	for _, field := range slices.Concat(c.fields, fields) {
		// A slow request's description lists every transaction in it.
		if field.Key != "request" && field.Key != "response" {
			field.AddTo(encoder)
		}
	}
	level := slog.LevelWarn
	if entry.Level >= zapcore.ErrorLevel {
		level = slog.LevelError
	}
	c.logger.Log(context.Background(), level, entry.Message, "details", encoder.Fields)
	return nil
}

func (slogCore) Sync() error { return nil }
