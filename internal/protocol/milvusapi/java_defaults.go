package milvusapi

import (
	"bytes"
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/schema"
)

// encodeSchemaForCaller is encodeSchema with each default in the member of ValueField that the caller reads. The Java
// SDK reads only the member of the field's type, and sends that value, or 0, for a row that omits the field.
func encodeSchemaForCaller(ctx context.Context, collection *Collection) *schemapb.CollectionSchema {
	encoded := encodeSchema(collection)
	if !isJavaSDK(getHeader(ctx, userAgentHeader)) {
		return encoded
	}
	for _, field := range encoded.GetFields() {
		field.DefaultValue = encodeDefaultValue(schema.FindFieldByName(getSchema(collection), field.GetName()))
		// It parses the string of a JSON field as an object, and throws for any other JSON value.
		if text := field.GetDefaultValue().GetBytesData(); bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
			field.DefaultValue.Data = &schemapb.ValueField_StringData{StringData: string(text)}
		}
	}
	return encoded
}
