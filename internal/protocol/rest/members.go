package rest

import (
	"reflect"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// checkKnownMembers refuses a member of value, at any depth, that is repeated, or neither in target nor empty.
// value has been decoded into target without an error.
func checkKnownMembers(value gjson.Result, target reflect.Type) error {
	if value.Type != gjson.JSON || target.Kind() != reflect.Struct && !isStructList(target) {
		return nil
	}
	isSeen := map[string]bool{}
	for key, member := range value.ForEach {
		var err error
		if isStructList(target) {
			err = checkKnownMembers(member, target.Elem())
		} else if field, isDeclared := findField(target, key.Str); isDeclared && field.IsExported() {
			if isSeen[field.Name] {
				return newInvalidError("the parameter %.255q occurs twice", key.Str)
			}
			isSeen[field.Name] = true
			err = checkKnownMembers(member, field.Type)
		} else if !isEmptyMember(member) {
			err = milvusapi.NewError(milvusapi.ErrUnsupported, "the parameter %.255q", key.Str)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findField ignores case, as encoding/json does.
func findField(target reflect.Type, memberName string) (field reflect.StructField, isDeclared bool) {
	return target.FieldByNameFunc(func(name string) bool { return strings.EqualFold(name, memberName) })
}

func isStructList(target reflect.Type) bool {
	return target.Kind() == reflect.Slice && target.Elem().Kind() == reflect.Struct
}

// hasStructList reports whether target is a slice of structs, or a struct with one at any depth.
func hasStructList(target reflect.Type) bool {
	if target.Kind() != reflect.Struct {
		return isStructList(target)
	}
	return slices.ContainsFunc(reflect.VisibleFields(target), func(field reflect.StructField) bool {
		return hasStructList(field.Type)
	})
}

// countStructListBytes returns the size of the slices of structs that a decoding of value into target fills. Two bytes
// of text add a whole struct, even if they are no object.
func countStructListBytes(value gjson.Result, target reflect.Type) (byteCount int) {
	if value.Type != gjson.JSON || target.Kind() != reflect.Struct && !isStructList(target) {
		return 0
	}
	for key, member := range value.ForEach {
		if isStructList(target) {
			byteCount += int(target.Elem().Size()) + countStructListBytes(member, target.Elem())
		} else if field, isDeclared := findField(target, key.Str); isDeclared {
			byteCount += countStructListBytes(member, field.Type)
		}
	}
	return byteCount
}

// isEmptyMember reports whether value is null, false, "", [] or {}.
func isEmptyMember(value gjson.Result) bool {
	if value.Type == gjson.JSON {
		return strings.TrimSpace(value.Raw[1:len(value.Raw)-1]) == ""
	}
	return value.Type == gjson.Null || value.Type == gjson.False || value.Raw == `""`
}
