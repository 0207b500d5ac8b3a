package milvusapi

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// scalarValidityNumber is ScalarField.valid_data of Milvus 3, whose SDKs repeat FieldData.valid_data there.
const scalarValidityNumber = 17

// checkKnownFields refuses the fields of a newer protocol at any depth, since they could change the result.
func checkKnownFields(message proto.Message) error {
	if data, isColumn := message.(*schemapb.FieldData); isColumn {
		discardRepeatedValidity(data)
	}
	reflected := message.ProtoReflect()
	if unknown := reflected.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return newUnsupportedError("field number %d of %s is not in Milvus protocol %s",
			number, reflected.Descriptor().Name(), protocolVersion)
	}
	for _, field := range listMessageFields(reflected.Descriptor()) {
		if !reflected.Has(field) {
			continue
		}
		if err := checkNestedMessages(field, reflected.Get(field)); err != nil {
			return err
		}
	}
	return nil
}

// messageFields caches listMessageFields.
var messageFields sync.Map

// listMessageFields returns the fields that hold messages. The check skips the others, which are most.
func listMessageFields(descriptor protoreflect.MessageDescriptor) []protoreflect.FieldDescriptor {
	if cached, isCached := messageFields.Load(descriptor); isCached {
		return cached.([]protoreflect.FieldDescriptor)
	}
	var fields []protoreflect.FieldDescriptor
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		if field.Message() != nil && (!field.IsMap() || field.MapValue().Message() != nil) {
			fields = append(fields, field)
		}
	}
	messageFields.Store(descriptor, fields)
	return fields
}

func checkNestedMessages(field protoreflect.FieldDescriptor, value protoreflect.Value) error {
	switch {
	case field.IsMap():
		return checkMapValues(field, value.Map())
	case field.IsList():
		for index := range value.List().Len() {
			if err := checkKnownFields(value.List().Get(index).Message().Interface()); err != nil {
				return err
			}
		}
		return nil
	}
	return checkKnownFields(value.Message().Interface())
}

func checkMapValues(field protoreflect.FieldDescriptor, entries protoreflect.Map) error {
	for key, value := range entries.Range {
		if err := checkKnownFields(value.Message().Interface()); err != nil {
			return fmt.Errorf("%s %.255q: %w", field.Name(), key.String(), err)
		}
	}
	return nil
}

// discardRepeatedValidity removes the unknown fields of the scalars if they are only a copy of data.ValidData.
func discardRepeatedValidity(data *schemapb.FieldData) {
	scalars := data.GetScalars().ProtoReflect()
	if len(scalars.GetUnknown()) == 0 {
		return
	}
	expected := protowire.AppendTag(nil, scalarValidityNumber, protowire.BytesType)
	expected = protowire.AppendVarint(expected, uint64(len(data.GetValidData())))
	for _, isValid := range data.GetValidData() {
		expected = protowire.AppendVarint(expected, protowire.EncodeBool(isValid))
	}
	if bytes.Equal(scalars.GetUnknown(), expected) {
		scalars.SetUnknown(nil)
	}
}
