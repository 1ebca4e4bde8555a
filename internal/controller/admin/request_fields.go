package admin

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	epochvolv1 "github.com/epochvol/epochvol/api/epochvol/v1"
)

// A request is carried out with all its fields or not at all. An ignored `dry_run` would delete a volume.

// strictJSONCodec refuses the unknown fields that Connect's own JSON codec discards.
// Its value is the subtype of the content type that it serves.
type strictJSONCodec string

func (c strictJSONCodec) Name() string { return string(c) }

func (strictJSONCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (strictJSONCodec) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

// WithStrictJSON makes a handler refuse a JSON request with an unknown field, and name that field.
func WithStrictJSON() connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCodec(strictJSONCodec("json")),
		connect.WithCodec(strictJSONCodec("json; charset=utf-8")))
}

// newFieldInterceptor applies checkFields to each call.
func newFieldInterceptor(controller Controller) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if err := checkFields(ctx, controller, request.Any().(proto.Message)); err != nil {
				return nil, err
			}
			return next(ctx, request)
		}
	}
}

// checkFields refuses a request with a field that this controller or the active one could ignore.
// The format version never falls, so the check still holds when the request is carried out.
func checkFields(ctx context.Context, controller Controller, request proto.Message) error {
	if err := epochvolv1.CheckFieldsKnown(request); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err)
	}
	minVersion, fieldName := epochvolv1.FindMinFormatVersion(request)
	if minVersion == 0 || controller.ReadFormatVersion(ctx) >= minVersion {
		return nil
	}
	if err := controller.CheckReady(); err != nil { // Its records may be outdated.
		return connect.NewError(connect.CodeUnavailable, err)
	}
	return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
		"%s needs format version %d: finish the upgrade that `epochvol status` describes",
		fieldName, minVersion))
}
