package rest

import (
	"reflect"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// checkKnownMembers refuses a member of value, at any depth, that is repeated, or neither in target nor empty.
// value has been decoded into target without an error.
func checkKnownMembers(value gjson.Result, target reflect.Type) error {
	isStructList := target.Kind() == reflect.Slice && target.Elem().Kind() == reflect.Struct
	if value.Type != gjson.JSON || target.Kind() != reflect.Struct && !isStructList {
		return nil
	}
	isSeen := map[string]bool{}
	for key, member := range value.ForEach {
		var err error
		hasName := func(name string) bool { return strings.EqualFold(name, key.Str) }
		if isStructList {
			err = checkKnownMembers(member, target.Elem())
		} else if field, isDeclared := target.FieldByNameFunc(hasName); isDeclared && field.IsExported() {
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

// isEmptyMember reports whether value is null, false, "", [] or {}.
func isEmptyMember(value gjson.Result) bool {
	if value.Type == gjson.JSON {
		return strings.TrimSpace(value.Raw[1:len(value.Raw)-1]) == ""
	}
	return value.Type == gjson.Null || value.Type == gjson.False || value.Raw == `""`
}
