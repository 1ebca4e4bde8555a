package client

import (
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// identifiedRequest is a request with a field request_id.
type identifiedRequest interface {
	proto.Message
	GetRequestId() uint64
}

// assignRequestID returns a copy of request, with a random request_id if that was 0.
// The cluster executes all attempts of a request with one ID at most once.
func assignRequestID[Request identifiedRequest](request Request) Request {
	request = proto.CloneOf(request)
	if request.GetRequestId() == 0 {
		message := request.ProtoReflect()
		field := message.Descriptor().Fields().ByName("request_id")
		message.Set(field, protoreflect.ValueOfUint64(GenerateID()))
	}
	return request
}
