package manual

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func generateAPIReference(t *testing.T) string {
	var names []string
	for _, name := range listFiles(t, ".proto", "api") {
		names = append(names, strings.TrimPrefix(name, "api/"))
	}
	resolver := &protocompile.SourceResolver{ImportPaths: []string{filepath.Join(repositoryRoot, "api")}}
	compiler := protocompile.Compiler{
		Resolver:       protocompile.WithStandardImports(resolver),
		SourceInfoMode: protocompile.SourceInfoStandard,
	}
	files, err := compiler.Compile(t.Context(), names...)
	if err != nil {
		t.Fatal(err)
	}
	var services, types strings.Builder
	for _, file := range files {
		for index := range file.Services().Len() {
			writeService(&services, file.Services().Get(index))
		}
		writeTypes(&types, file.Messages(), file.Enums())
	}
	return services.String() + "\n## Messages\n" + types.String()
}

func getComment(descriptor protoreflect.Descriptor) string {
	location := descriptor.ParentFile().SourceLocations().ByDescriptor(descriptor)
	return joinLines(location.LeadingComments + " " + location.TrailingComments)
}

func writeHeading(page *strings.Builder, marker string, descriptor protoreflect.Descriptor) {
	fmt.Fprintf(page, "\n%s %s\n", marker, descriptor.Name())
	if comment := getComment(descriptor); comment != "" {
		fmt.Fprintf(page, "\n%s\n", comment)
	}
}

func writeService(page *strings.Builder, service protoreflect.ServiceDescriptor) {
	writeHeading(page, "##", service)
	page.WriteString(formatTableHeader("Method", "Request", "Response", "Notes"))
	for index := range service.Methods().Len() {
		method := service.Methods().Get(index)
		page.WriteString(formatTableRow(formatCode(string(method.Name())),
			formatTypeLink(method.Input()), formatTypeLink(method.Output()), getComment(method)))
	}
}

func writeTypes(page *strings.Builder, messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
	for index := range messages.Len() {
		if message := messages.Get(index); !message.IsMapEntry() {
			writeMessage(page, message)
			writeTypes(page, message.Messages(), message.Enums())
		}
	}
	for index := range enums.Len() {
		values := enums.Get(index).Values()
		writeHeading(page, "###", enums.Get(index))
		page.WriteString(formatTableHeader("Value", "Meaning"))
		for valueIndex := range values.Len() {
			value := values.Get(valueIndex)
			page.WriteString(formatTableRow(formatCode(string(value.Name())), getComment(value)))
		}
	}
}

func writeMessage(page *strings.Builder, message protoreflect.MessageDescriptor) {
	writeHeading(page, "###", message)
	if message.Fields().Len() == 0 {
		page.WriteString("\nThis message has no fields.\n")
		return
	}
	page.WriteString(formatTableHeader("Field", "Type", "Meaning"))
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		page.WriteString(formatTableRow(formatCode(string(field.Name())), formatFieldType(field), getComment(field)))
	}
}

func formatFieldType(field protoreflect.FieldDescriptor) string {
	name := field.Kind().String()
	switch {
	case field.IsMap():
		return "map from " + formatFieldType(field.MapKey()) + " to " + formatFieldType(field.MapValue())
	case field.Message() != nil:
		name = formatTypeLink(field.Message())
	case field.Enum() != nil:
		name = formatTypeLink(field.Enum())
	}
	switch {
	case field.IsList():
		return "list of " + name
	case field.HasOptionalKeyword():
		return "optional " + name
	}
	return name
}

// formatTypeLink returns only the name of one of protobuf's own types, which have no heading.
func formatTypeLink(descriptor protoreflect.Descriptor) string {
	name := string(descriptor.Name())
	if descriptor.ParentFile().Package() == "google.protobuf" {
		return name
	}
	return fmt.Sprintf("[%s](#%s)", name, strings.ToLower(name))
}
