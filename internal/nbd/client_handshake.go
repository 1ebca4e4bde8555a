package nbd

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/epochvol/epochvol/internal/network"
	"github.com/epochvol/epochvol/internal/socketio"
)

const (
	dialTimeout = 30 * time.Second
	// maxOptionReplyCount bounds the replies to one option.
	maxOptionReplyCount = 64
)

// DialOptions configures DialExport. The zero value is valid for a plaintext URI. The server must
// accept each private option that is selected here, except for the session and flush options.
type DialOptions struct {
	// AdoptConnection, unless nil, gives the socket to a polling loop. That makes thousands of
	// connections cheap, and OnComplete then shares a thread with all of them.
	AdoptConnection socketio.AdoptFunc
	// TLSConfig is required by an nbds URI and unused by an nbd URI. An empty ServerName means the URI's host.
	TLSConfig *tls.Config
	// SessionID and ConnectionNumber become the server's ClientInfo. SessionID 0 replaces no connection.
	SessionID, ConnectionNumber uint64
	// UseWriteNumbers negotiates the resend option, with which the server gets MinResentSequence in its
	// ClientInfo and each request's WriteNumber.
	UseWriteNumbers   bool
	MinResentSequence uint64
	// AttachmentID becomes the server's ClientInfo.
	AttachmentID uint64
	// MinExcludingVersion becomes the server's ClientInfo if AttachmentID is 0.
	MinExcludingVersion uint64
	// UseNotices negotiates the notice option, for Client.GetNoticeSequence.
	UseNotices bool
	// UseForwarding negotiates the forwarding option, which needs SessionID and UseWriteNumbers.
	UseForwarding bool
	// AnswersFlushes offers the flush option, with which the server can permit the client to answer
	// flushes. It needs SessionID and an exclusive AttachmentID. The server may refuse it.
	AnswersFlushes bool
	// UseBlockStatus negotiates structured replies and base:allocation, which CommandBlockStatus requires.
	UseBlockStatus bool
	// BitmapName, unless it is empty, replaces base:allocation with qemu:dirty-bitmap:BitmapName.
	BitmapName string
	// DialContext replaces net.Dialer.DialContext.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
}

// HandshakeError is the server's refusal of an option. With errors.Is it matches ErrUnknownExport,
// ErrExportRefused, ErrHeld, ErrFenced, ErrUnavailable or ErrOutcomeUnknown.
type HandshakeError struct {
	// Message is the server's text.
	Message   string
	replyType uint32
}

func (e *HandshakeError) Error() string {
	if e.Message != "" {
		return e.Message
	}
	return fmt.Sprintf("%v: replyType=%#x", e.Unwrap(), e.replyType)
}

func (e *HandshakeError) Unwrap() error {
	switch e.replyType {
	case replyErrorUnknown:
		return ErrUnknownExport
	case replyErrorShutdown:
		return ErrUnavailable
	case replyErrorOutcomeUnknown:
		return ErrOutcomeUnknown
	default:
		return classifyRefusal(e.Message)
	}
}

// DialExport connects to the export at uri. ctx and a timeout of 30 s bound the handshake only.
func DialExport(ctx context.Context, uri string, options DialOptions) (*Client, error) {
	handshake, err := dialServer(ctx, uri, options, (*clientHandshake).negotiateExport)
	if err != nil {
		return nil, err
	}
	return startClient(socketio.GetSocket(handshake.stream), handshake), nil
}

func dialServer(
	ctx context.Context, uri string, options DialOptions, negotiate func(*clientHandshake) error,
) (*clientHandshake, error) {
	parsed, err := ParseURI(uri)
	if err != nil {
		return nil, err
	}
	if parsed.IsTLS && options.TLSConfig == nil {
		return nil, fmt.Errorf("connect to %s: the URI requires TLS, and no TLS configuration is set", uri)
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	if options.DialContext == nil {
		options.DialContext = network.NewDialer().DialContext
	}
	protocol := "tcp"
	if parsed.IsUnix {
		protocol = "unix"
	}
	socket, err := options.DialContext(ctx, protocol, parsed.Address)
	if err == nil && options.AdoptConnection != nil {
		socket, err = options.AdoptConnection(socket)
	}
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", uri, err)
	}
	stopCancellation := context.AfterFunc(ctx, func() { _ = socket.Close() })
	handshake := clientHandshake{stream: socket, uri: parsed, options: options}
	err = negotiate(&handshake)
	if !stopCancellation() {
		err = context.Cause(ctx)
	}
	if err != nil {
		_ = socket.Close()
		return nil, fmt.Errorf("connect to %s: %w", uri, err)
	}
	return &handshake, nil
}

type clientHandshake struct {
	// stream is the socket, or the TLS connection over it.
	stream  net.Conn
	uri     URI
	options DialOptions

	info              ExportInfo
	transmissionFlags uint16
	hasSequences      bool
	hasBlockStatus    bool

	orderPosition OrderPosition
}

// beginOptions exchanges the greeting, and starts TLS if the URI requires it.
func (h *clientHandshake) beginOptions() error {
	var greeting [greetingBytes]byte
	if _, err := io.ReadFull(h.stream, greeting[:]); err != nil {
		return fmt.Errorf("read greeting: %w", err)
	}
	if byteOrder.Uint64(greeting[:]) != magicGreeting || byteOrder.Uint64(greeting[8:]) != magicOption ||
		byteOrder.Uint16(greeting[16:])&handshakeFixedNewstyle == 0 {
		return fmt.Errorf("%w: greeting %q is not fixed newstyle", ErrProtocol, greeting[:])
	}
	if _, err := h.stream.Write(byteOrder.AppendUint32(nil, handshakeFixedNewstyle)); err != nil {
		return fmt.Errorf("send client flags: %w", err)
	}
	if h.uri.IsTLS {
		if err := h.startTLS(); err != nil {
			return fmt.Errorf("start TLS: %w", err)
		}
	}
	return nil
}

func (h *clientHandshake) negotiateExport() error {
	if err := h.beginOptions(); err != nil {
		return err
	}
	session := byteOrder.AppendUint32(nil, sessionOptionVersion)
	session = byteOrder.AppendUint64(session, h.options.SessionID)
	session = byteOrder.AppendUint64(session, h.options.ConnectionNumber)
	// Other NBD servers refuse the private option, and the connection works without it.
	_, refusal, err := h.exchangeOption(optionSession, session)
	if err != nil {
		return err
	}
	h.hasSequences = refusal == nil
	if h.options.AttachmentID != 0 {
		if err := h.negotiateAttachment(); err != nil {
			return err
		}
	} else if h.options.MinExcludingVersion != 0 {
		if err := h.negotiateExclusion(); err != nil {
			return err
		}
	}
	if h.options.UseWriteNumbers {
		if err := h.negotiateWriteNumbers(); err != nil {
			return err
		}
	}
	if h.options.UseForwarding {
		if err := h.negotiateForwarding(); err != nil {
			return err
		}
	}
	if h.options.UseNotices {
		if err := h.negotiateNotices(); err != nil {
			return err
		}
	}
	if h.options.AnswersFlushes {
		if err := h.negotiateFlushes(); err != nil {
			return err
		}
	}
	if h.options.UseBlockStatus {
		if err := h.negotiateBlockStatus(); err != nil {
			return err
		}
	}
	return h.selectExport()
}

func (h *clientHandshake) startTLS() error {
	_, refusal, err := h.exchangeOption(optionStartTLS, nil)
	if err != nil {
		return err
	}
	if refusal != nil {
		return refusal
	}
	tlsConfig := h.options.TLSConfig
	if tlsConfig.ServerName == "" {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ServerName, _, _ = net.SplitHostPort(h.uri.Address)
	}
	// The first write performs the TLS handshake.
	h.stream = tls.Client(&socketio.BatchingConnection{Conn: h.stream}, tlsConfig)
	return nil
}

func (h *clientHandshake) negotiateWriteNumbers() error {
	data := byteOrder.AppendUint32(nil, resendOptionVersion)
	data = byteOrder.AppendUint64(data, h.options.MinResentSequence)
	return h.requireOption("resend", optionResend, data)
}

func (h *clientHandshake) negotiateBlockStatus() error {
	if _, refusal, err := h.exchangeOption(optionStructuredReply, nil); err != nil || refusal != nil {
		return err
	}
	contextName := allocationContextName
	if h.options.BitmapName != "" {
		contextName = bitmapContextPrefix + h.options.BitmapName
	}
	query := appendString(byteOrder.AppendUint32(appendString(nil, h.uri.ExportName), 1), contextName)
	contexts, _, err := h.exchangeOption(optionSetMetaContext, query)
	h.hasBlockStatus = len(contexts) == 1
	return err
}

func (h *clientHandshake) selectExport() error {
	replies, refusal, err := h.exchangeOption(optionGo, byteOrder.AppendUint16(appendString(nil, h.uri.ExportName), 0))
	if err != nil {
		return err
	}
	if refusal != nil {
		return refusal
	}
	h.orderPosition = findOrderPosition(replies)
	for _, reply := range replies {
		if isExportInfo(reply) {
			h.transmissionFlags = byteOrder.Uint16(reply[10:])
			h.info = ExportInfo{SizeBytes: byteOrder.Uint64(reply[2:]), IsReadOnly: h.transmissionFlags&exportReadOnly != 0}
			return nil
		}
	}
	return errNoExportInfo
}

var errNoExportInfo = fmt.Errorf("%w: the reply to NBD_OPT_GO has no NBD_INFO_EXPORT", ErrProtocol)

func isExportInfo(reply []byte) bool {
	return len(reply) == 12 && byteOrder.Uint16(reply) == infoExport
}

// requireOption fails if the server refuses a private option.
func (h *clientHandshake) requireOption(name string, option uint32, data []byte) error {
	_, refusal, err := h.exchangeOption(option, data)
	if refusal != nil {
		return fmt.Errorf("the server does not support the %s option, so upgrade it if it is a node: %w", name, refusal)
	}
	return err
}

// exchangeOption sends one option, and returns the payloads of the replies that precede the
// acknowledgement, or else the server's refusal. err means that the connection is unusable.
func (h *clientHandshake) exchangeOption(option uint32, data []byte) (replies [][]byte, refusal *HandshakeError, err error) {
	message := byteOrder.AppendUint32(byteOrder.AppendUint64(nil, magicOption), option)
	if _, err := h.stream.Write(appendString(message, string(data))); err != nil {
		return nil, nil, fmt.Errorf("send option %d: %w", option, err)
	}
	for range maxOptionReplyCount {
		var header [optionReplyHeaderBytes]byte
		if _, err := io.ReadFull(h.stream, header[:]); err != nil {
			return nil, nil, fmt.Errorf("read reply to option %d: %w", option, err)
		}
		replyType, length := byteOrder.Uint32(header[12:]), byteOrder.Uint32(header[16:])
		if byteOrder.Uint64(header[:]) != magicOptionReply || byteOrder.Uint32(header[8:]) != option || length > maxOptionBytes {
			return nil, nil, fmt.Errorf("%w: option=%d replyHeader=%x", ErrProtocol, option, header)
		}
		payload := make([]byte, length)
		if _, err := io.ReadFull(h.stream, payload); err != nil {
			return nil, nil, fmt.Errorf("read reply to option %d: %w", option, err)
		}
		if replyType == replyAck {
			return replies, nil, nil
		}
		if replyType&replyErrorBit != 0 {
			return nil, &HandshakeError{Message: string(payload), replyType: replyType}, nil
		}
		replies = append(replies, payload)
	}
	return nil, nil, fmt.Errorf("%w: option=%d has more than %d replies", ErrProtocol, option, maxOptionReplyCount)
}
