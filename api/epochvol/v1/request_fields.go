package epochvolv1

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// StrictPathPrefix precedes the path of a call that only a controller may answer which refuses
// unknown fields. A controller of 0.5.0 ignores those fields, and does not serve this path.
const StrictPathPrefix = "/strict"

// FindMinFormatVersion returns the highest min_format_version of the fields that are set in request
// at any depth, and the name of that field. It returns 0 if no such field has the option.
func FindMinFormatVersion(request proto.Message) (version uint32, fieldName protoreflect.Name) {
	_ = protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
		if step := values.Index(-1).Step; step.Kind() == protopath.FieldAccessStep {
			field := step.FieldDescriptor()
			fieldVersion := proto.GetExtension(field.Options(), E_MinFormatVersion).(uint32)
			if fieldVersion > version {
				version, fieldName = fieldVersion, field.Name()
			}
		}
		return nil
	})
	return version, fieldName
}

// CheckFieldsKnown returns an error if request has, at any depth, a field that this release lacks.
func CheckFieldsKnown(request proto.Message) error {
	return protorange.Range(request.ProtoReflect(), func(values protopath.Values) error {
		last := values.Index(-1)
		if last.Step.Kind() != protopath.UnknownAccessStep {
			return nil
		}
		number, _, _ := protowire.ConsumeTag(last.Value.Bytes())
		messageName := values.Index(-2).Value.Message().Descriptor().Name()
		return fmt.Errorf("unknown field number %d in %s: upgrade the controllers before their clients",
			number, messageName)
	})
}
