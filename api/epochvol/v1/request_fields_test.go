package epochvolv1

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// listUnversionedFields returns the path of each field of message, at any depth, that has no
// min_format_version.
func listUnversionedFields(prefix string, message protoreflect.MessageDescriptor) (paths []string) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if proto.GetExtension(field.Options(), E_MinFormatVersion).(uint32) != 0 {
			continue
		}
		path := fmt.Sprint(prefix, ".", field.Name())
		paths = append(paths, path)
		if field.Message() != nil {
			paths = append(paths, listUnversionedFields(path, field.Message())...)
		}
	}
	return paths
}

// The fixture lists the methods of 0.5.0 and the fields of their requests. It is never changed.
func TestEveryFieldThatAnEarlierControllerWouldIgnoreHasAFormatVersion(t *testing.T) {
	content, err := os.ReadFile("testdata/request-fields-0.5.0.txt")
	if err != nil {
		t.Fatal(err)
	}
	releasedPaths := strings.Fields(string(content))
	var actualPaths []string
	methods := File_epochvol_v1_admin_proto.Services().ByName("AdminService").Methods()
	for index := range methods.Len() {
		method := methods.Get(index)
		if name := string(method.Name()); slices.Contains(releasedPaths, name) {
			actualPaths = append(actualPaths, name)
			actualPaths = append(actualPaths, listUnversionedFields(name, method.Input())...)
		}
	}
	for _, path := range actualPaths {
		if !slices.Contains(releasedPaths, path) {
			t.Errorf("0.5.0 would ignore %s: give it the option min_format_version", path)
		}
	}
	for _, path := range releasedPaths {
		if !slices.Contains(actualPaths, path) {
			t.Errorf("%s of 0.5.0 is absent or has a format version, so its clients would be refused", path)
		}
	}
}
