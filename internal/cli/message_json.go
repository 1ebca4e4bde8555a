package cli

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// jsonObject is a JSON object that keeps the order of its members.
type jsonObject []jsonMember

type jsonMember struct {
	key   string
	value any
}

// MarshalJSON implements json.Marshaler.
func (o jsonObject) MarshalJSON() ([]byte, error) {
	buffer := bytes.NewBufferString("{")
	encoder := json.NewEncoder(buffer)
	encoder.SetEscapeHTML(false)
	for index, member := range o {
		if index > 0 {
			buffer.WriteByte(',')
		}
		buffer.WriteString(strconv.Quote(member.key) + ":")
		if err := encoder.Encode(member.value); err != nil {
			return nil, err
		}
	}
	buffer.WriteByte('}')
	return buffer.Bytes(), nil
}

// convertMessage returns the --json form of an API message. It differs from protojson, which quotes
// 64-bit integers and omits absent optional fields: here every integer is a number, an absent
// field is null, and fields of type bytes are omitted.
func convertMessage(message proto.Message) jsonObject {
	reflected := message.ProtoReflect()
	fields := reflected.Descriptor().Fields()
	object := make(jsonObject, 0, fields.Len())
	for index := range fields.Len() {
		if field := fields.Get(index); field.Kind() != protoreflect.BytesKind {
			object = append(object, jsonMember{string(field.Name()), convertField(reflected, field)})
		}
	}
	return object
}

// convertMessages returns the --json form of a list, which is never null.
func convertMessages[Message proto.Message](messages []Message) []jsonObject {
	objects := make([]jsonObject, len(messages))
	for index, message := range messages {
		objects[index] = convertMessage(message)
	}
	return objects
}

func convertField(message protoreflect.Message, field protoreflect.FieldDescriptor) any {
	value := message.Get(field)
	switch {
	case field.IsList():
		elements := make([]any, value.List().Len())
		for index := range elements {
			elements[index] = convertValue(value.List().Get(index))
		}
		return elements
	case field.IsMap():
		entries := map[string]any{}
		for key, entry := range value.Map().Range {
			entries[key.String()] = convertValue(entry)
		}
		return entries
	case field.HasPresence() && !message.Has(field):
		return nil
	}
	return convertValue(value)
}

func convertValue(value protoreflect.Value) any {
	switch typed := value.Interface().(type) {
	case protoreflect.Message:
		if timestamp, ok := typed.Interface().(*timestamppb.Timestamp); ok {
			return timestamp.AsTime().Format(time.RFC3339Nano)
		}
		return convertMessage(typed.Interface())
	case float64:
		if math.IsNaN(typed) || math.IsInf(typed, 0) {
			return nil
		}
	}
	return value.Interface()
}
