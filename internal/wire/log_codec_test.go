package wire

import (
	"bytes"
	"math"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// createFieldValue returns a value other than the default, for field or for one element of it.
func createFieldValue(t testing.TB, parent protoreflect.Message, field protoreflect.FieldDescriptor) protoreflect.Value {
	t.Helper()
	switch number := uint64(field.Number()); field.Kind() { //nolint:exhaustive // The default case fails the test.
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		return protoreflect.ValueOfUint64(math.MaxUint64 - number)
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(-int64(number))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(math.MaxUint32 - uint32(number))
	case protoreflect.MessageKind:
		if field.IsList() {
			return parent.NewField(field).List().NewElement()
		}
		return parent.NewField(field)
	default:
		t.Fatalf("field=%s has the unexpected kind=%s", field.FullName(), field.Kind())
		return protoreflect.Value{}
	}
}

func setField(t testing.TB, message protoreflect.Message, field protoreflect.FieldDescriptor) {
	t.Helper()
	if !field.IsList() {
		message.Set(field, createFieldValue(t, message, field))
		return
	}
	for range 20 { // The list's length then takes two bytes.
		message.Mutable(field).List().Append(createFieldValue(t, message, field))
	}
}

// listLogMessages returns one message for each field that the codec can meet, and for each kind one with all its integers.
func listLogMessages(t testing.TB) (singleFields, allIntegers []*PeerMessage) {
	t.Helper()
	for _, createMessage := range []func() (*PeerMessage, []proto.Message){
		func() (*PeerMessage, []proto.Message) {
			m := &PeerMessage{Kind: &PeerMessage_LogBatch{LogBatch: &LogBatch{}}}
			return m, []proto.Message{m, m.GetLogBatch()}
		},
		func() (*PeerMessage, []proto.Message) {
			m := &PeerMessage{Kind: &PeerMessage_LogReply{LogReply: &LogReply{Space: &FollowerSpace{}}}}
			return m, []proto.Message{m, m.GetLogReply(), m.GetLogReply().Space}
		},
	} {
		complete, completeParts := createMessage()
		for partIndex, part := range completeParts {
			fields := part.ProtoReflect().Descriptor().Fields()
			for fieldIndex := range fields.Len() {
				field := fields.Get(fieldIndex)
				message, parts := createMessage()
				setField(t, parts[partIndex].ProtoReflect(), field)
				singleFields = append(singleFields, message)
				if field.Kind() != protoreflect.MessageKind {
					setField(t, part.ProtoReflect(), field)
				}
			}
		}
		allIntegers = append(allIntegers, complete)
	}
	return singleFields, allIntegers
}

func TestPeerCodecKeepsEveryField(t *testing.T) {
	singleFields, allIntegers := listLogMessages(t)
	var decoder PeerDecoder
	for _, expected := range append(allIntegers, singleFields...) {
		encoded := AppendPeerMessage(nil, expected)
		if libraryEncoded := MarshalMessage(expected); !bytes.Equal(encoded, libraryEncoded) {
			t.Errorf("message={%v} is encoded as %x, expected %x", expected, encoded, libraryEncoded)
		}
		if actual, err := decoder.DecodeMessage(encoded); err != nil || !proto.Equal(actual, expected) {
			t.Errorf("decoded {%v} with err=%v, expected {%v}", actual, err, expected)
		}
	}
}

// The one allocation is the batch's checksums or the reply's space, which the receiver keeps.
func TestPeerCodecAllocatesOnceForAMessageOfIntegers(t *testing.T) {
	_, allIntegers := listLogMessages(t)
	for _, message := range allIntegers {
		var decoder PeerDecoder
		var encoded []byte
		allocationCount := testing.AllocsPerRun(10, func() {
			encoded = AppendPeerMessage(encoded[:0], message)
			_, _ = decoder.DecodeMessage(encoded)
		})
		if allocationCount != 1 {
			t.Errorf("kind=%T has allocationCount=%v, expected 1", message.Kind, allocationCount)
		}
	}
}

func FuzzPeerDecoderAgreesWithTheLibrary(f *testing.F) {
	_, allIntegers := listLogMessages(f)
	for _, message := range allIntegers {
		encoded := MarshalMessage(message)
		for index := range encoded {
			changed := bytes.Clone(encoded)
			changed[index] ^= 0x80
			f.Add(changed)
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		expected := &PeerMessage{}
		expectedErr := proto.Unmarshal(data, expected)
		actual, err := new(PeerDecoder).DecodeMessage(data)
		if (err == nil) != (expectedErr == nil) || err == nil && !proto.Equal(actual, expected) {
			t.Fatalf("decoded {%v} with err=%v, expected {%v} with err=%v", actual, err, expected, expectedErr)
		}
	})
}
