package manual

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"reflect"
	"strings"
	"testing"

	"github.com/epochvol/epochvol/internal/config"
)

// loadFieldComments returns the comments of the structs in internal/config, by "Type.Field".
func loadFieldComments(t *testing.T) map[string]string {
	comments := map[string]string{}
	for _, name := range listFiles(t, ".go", "internal/config") {
		file, err := parser.ParseFile(token.NewFileSet(), name, readFile(t, name), parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		for node := range ast.Preorder(file) {
			spec, isType := node.(*ast.TypeSpec)
			if !isType {
				continue
			}
			if structType, isStruct := spec.Type.(*ast.StructType); isStruct {
				for _, field := range structType.Fields.List {
					for _, fieldName := range field.Names {
						comments[spec.Name.Name+"."+fieldName.Name] = field.Doc.Text()
					}
				}
			}
		}
	}
	return comments
}

func generateConfigurationReference(t *testing.T) string {
	rows := formatKeyRows(t, loadFieldComments(t), "", reflect.ValueOf(*config.NewCluster()))
	return "\n## Keys\n" + formatTableHeader("Key", "Type", "Default", "Meaning") + rows
}

// formatKeyRows returns a row for each key of the struct defaults, and for the keys nested in it.
func formatKeyRows(t *testing.T, comments map[string]string, prefix string, defaults reflect.Value) string {
	var rows strings.Builder
	for field, value := range defaults.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		if key == "" || key == "-" {
			continue
		}
		key = prefix + key
		nestedPrefix := key + "."
		if value.Kind() == reflect.Slice {
			nestedPrefix = key + "[]."
		}
		nested := value
		if value.Kind() == reflect.Slice || value.Kind() == reflect.Pointer {
			nested = reflect.Zero(field.Type.Elem())
		}
		isSection := nested.Kind() == reflect.Struct

		fieldPath := defaults.Type().Name() + "." + field.Name
		meaning, hasComment := strings.CutPrefix(comments[fieldPath], field.Name+" ")
		if hasComment {
			meaning = strings.TrimPrefix(meaning, "is ")
			meaning = strings.ToUpper(meaning[:1]) + meaning[1:]
			rows.WriteString(formatTableRow(formatCode(key), formatKeyType(field.Type), formatDefault(value), meaning))
		} else if !isSection {
			t.Errorf("config.%s needs a comment that begins with its name, for the key %s", fieldPath, key)
		}
		if isSection {
			rows.WriteString(formatKeyRows(t, comments, nestedPrefix, nested))
		}
	}
	return rows.String()
}

func formatKeyType(keyType reflect.Type) string {
	switch {
	case keyType.Kind() == reflect.Pointer:
		return formatKeyType(keyType.Elem())
	case keyType.Kind() == reflect.Slice:
		return "list"
	case keyType.Kind() == reflect.Struct, keyType.Kind() == reflect.Map:
		return "mapping"
	case keyType == reflect.TypeFor[config.ByteSize]():
		return "size"
	}
	return strings.ToLower(keyType.Name())
}

func formatDefault(value reflect.Value) string {
	if value.Kind() == reflect.Struct || value.Kind() != reflect.Bool && value.IsZero() {
		return ""
	}
	return formatCode(fmt.Sprint(reflect.Indirect(value).Interface()))
}
