// Package apitest builds requests for tests of the administration API.
package apitest

import (
	"testing"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	_ "github.com/epochvol/epochvol/api/epochvol/v1" // Registers the option min_format_version.
)

const versionedRequestFile = `name: "test.proto" syntax: "proto3" message_type {
	name: "Request"
	field { name: "released" number: 1 type: TYPE_STRING }
	field { name: "added" number: 2 type: TYPE_STRING options { [epochvol.v1.min_format_version]: 5 } }
	field { name: "changes" number: 3 label: LABEL_REPEATED type: TYPE_MESSAGE type_name: ".Request" }
}`

// ParseVersionedRequest parses text as a message with the string `released`, the string `added`,
// which needs format version 5, and the list `changes` of such messages.
func ParseVersionedRequest(t *testing.T, text string) *dynamicpb.Message {
	t.Helper()
	var description descriptorpb.FileDescriptorProto
	if err := prototext.Unmarshal([]byte(versionedRequestFile), &description); err != nil {
		t.Fatal(err)
	}
	file, err := protodesc.NewFile(&description, nil)
	if err != nil {
		t.Fatal(err)
	}
	request := dynamicpb.NewMessage(file.Messages().Get(0))
	if err := prototext.Unmarshal([]byte(text), request); err != nil {
		t.Fatal(err)
	}
	return request
}
