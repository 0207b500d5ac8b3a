package milvusapi

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const dynamicFieldName = "$meta"

var booleanLiterals = []string{"true", "True", "TRUE", "false", "False", "FALSE"}

// milvusTypes is indexed by seguepb.DataType.
var milvusTypes = [...]schemapb.DataType{
	schema.TypeBool:   schemapb.DataType_Bool,
	schema.TypeInt8:   schemapb.DataType_Int8,
	schema.TypeInt16:  schemapb.DataType_Int16,
	schema.TypeInt32:  schemapb.DataType_Int32,
	schema.TypeInt64:  schemapb.DataType_Int64,
	schema.TypeFloat:  schemapb.DataType_Float,
	schema.TypeDouble: schemapb.DataType_Double,
	schema.TypeString: schemapb.DataType_VarChar,
	schema.TypeJSON:   schemapb.DataType_JSON,
	schema.TypeArray:  schemapb.DataType_Array,
	schema.TypeVector: schemapb.DataType_FloatVector,
	schema.TypeSparse: schemapb.DataType_SparseFloatVector,

	schema.TypeFloat16Vector:  schemapb.DataType_Float16Vector,
	schema.TypeBFloat16Vector: schemapb.DataType_BFloat16Vector,
}

func decodeType(milvusType schemapb.DataType) (seguepb.DataType, error) {
	for dataType := schema.TypeBool; int(dataType) < len(milvusTypes); dataType++ {
		if milvusTypes[dataType] == milvusType {
			return dataType, nil
		}
	}
	return 0, newUnsupportedError("data type %s", milvusType)
}

// checkName checks the name of a collection, a field, an index or an alias.
func checkName(kind, name string) error {
	if name == "" || len(name) > maxNameBytes {
		return newInvalidError("%s name has %d bytes, outside [1, %d]", kind, len(name), maxNameBytes)
	}
	for index, character := range name {
		isLetter := character == '_' || 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
		if !isLetter && (index == 0 || character < '0' || character > '9') {
			return newInvalidError(
				"%s name %q must consist of letters, digits and underscores, and not start with a digit",
				kind,
				name,
			)
		}
	}
	return nil
}

// decodeSchema validates the schema of a new collection and assigns the field IDs.
func decodeSchema(source *schemapb.CollectionSchema) (*seguepb.Schema, error) {
	decoded, err := decodeStoredSchema(source)
	if err != nil {
		return nil, err
	}
	for _, field := range decoded.GetFields() {
		if err := CheckNewFieldName(field.Name); err != nil {
			return nil, err
		}
		if field.PartitionKey && field != findPartitionKey(decoded) {
			return nil, newInvalidError("field %q is a second partition key (is_partition_key)", field.Name)
		}
	}
	return decoded, nil
}

// CheckNewFieldName refuses a name that only a field of an existing collection may have.
func CheckNewFieldName(name string) error {
	if slices.Contains(booleanLiterals, name) {
		return newInvalidError("field %q: a filter would read this name as a boolean constant", name)
	}
	return nil
}

// decodeStoredSchema applies only the rules that the collections of every release satisfy.
func decodeStoredSchema(source *schemapb.CollectionSchema) (*seguepb.Schema, error) {
	switch {
	case len(source.GetStructArrayFields()) > 0:
		return nil, newUnsupportedError("struct array fields")
	case source.GetEnableNamespace():
		return nil, newUnsupportedError("namespaces")
	case len(source.GetFields()) > maxFieldCount:
		return nil, newInvalidError(
			"the schema has %d fields, and the limit is %d",
			len(source.GetFields()),
			maxFieldCount,
		)
	}
	if err := checkKnownFields(source); err != nil {
		return nil, err
	}
	decoded := &seguepb.Schema{}
	hasDynamicField := source.GetEnableDynamicField()
	var keyCount, vectorCount int
	for _, sourceField := range source.GetFields() {
		if sourceField.GetIsDynamic() {
			hasDynamicField = true
			continue
		}
		field, err := decodeField(sourceField)
		if err != nil {
			return nil, fmt.Errorf("field %.255q: %w", sourceField.GetName(), err)
		}
		if schema.FindFieldByName(decoded, field.Name) != nil {
			return nil, newInvalidError("field name %q occurs twice", field.Name)
		}
		if field.PrimaryKey {
			keyCount++
		}
		if schema.IsSearchable(field) {
			vectorCount++
		}
		decoded.Fields = append(decoded.Fields, field)
	}
	if keyCount != 1 {
		return nil, newInvalidError("the schema has %d primary keys, expected 1", keyCount)
	}
	if vectorCount < 1 || vectorCount > maxVectorFieldCount {
		return nil, newInvalidError(
			"the schema has %d vector fields, outside [1, %d]",
			vectorCount,
			maxVectorFieldCount,
		)
	}
	if hasDynamicField {
		decoded.Fields = append(
			decoded.Fields,
			&seguepb.Field{Name: dynamicFieldName, Type: schema.TypeJSON, Dynamic: true},
		)
	}
	for index, field := range decoded.Fields {
		field.Id = uint32(schema.FirstFieldID + index)
	}
	return decoded, decodeTextSettings(decoded, source)
}

func decodeField(source *schemapb.FieldSchema) (*seguepb.Field, error) {
	if err := checkName("field", source.GetName()); err != nil {
		return nil, err
	}
	dataType, err := decodeType(source.GetDataType())
	if err != nil {
		return nil, err
	}
	field := &seguepb.Field{
		Name: source.GetName(), Type: dataType, Description: source.GetDescription(), Nullable: source.GetNullable(),
		PrimaryKey: source.GetIsPrimaryKey(), AutoId: source.GetAutoID(), PartitionKey: source.GetIsPartitionKey(),
	}
	hasDefault := source.GetDefaultValue().GetData() != nil
	switch {
	case (field.PrimaryKey || field.PartitionKey) && dataType != schema.TypeInt64 && dataType != schema.TypeString:
		return nil, newInvalidError("a primary or partition key must be Int64 or VarChar, not %s", source.GetDataType())
	case field.PrimaryKey && (field.Nullable || hasDefault):
		return nil, newInvalidError("a primary key cannot be nullable or have a default value")
	case field.Nullable && source.GetDefaultValue() != nil && !hasDefault &&
		(dataType == schema.TypeJSON || dataType == schema.TypeArray):
		// A row without a value would get null instead of the default. Without Nullable, it is refused.
		return nil, newInvalidError("default_value has no data; the Node SDK cannot send one of type %s, so omit it",
			source.GetDataType())
	case field.AutoId && !field.PrimaryKey:
		return nil, newInvalidError("only the primary key can have auto_id")
	case len(source.GetIndexParams()) > 0:
		return nil, newUnsupportedError("index_params in a schema; pass them to CreateIndex")
	case schema.IsSearchable(field) && field.Nullable:
		return nil, newUnsupportedError("nullable vector fields")
	case len(field.Description) > maxAttributeBytes:
		return nil, newInvalidError(
			"the description has %d bytes, and the limit is %d",
			len(field.Description),
			maxAttributeBytes,
		)
	}
	if err := decodeTypeParameters(field, source); err != nil {
		return nil, err
	}
	if hasDefault {
		if field.DefaultValue, err = decodeDefaultValue(field, source.GetDefaultValue()); err != nil {
			return nil, fmt.Errorf("default value: %w", err)
		}
	}
	return field, nil
}

func decodeTypeParameters(field *seguepb.Field, source *schemapb.FieldSchema) (err error) {
	parameters := toMap(source.GetTypeParams())
	for _, pair := range source.GetTypeParams() {
		if err := checkFieldParameter(pair.GetKey(), pair.GetValue()); err != nil {
			return err
		}
	}
	parseSize := func(name string, limit int) (uint32, error) {
		size, err := parseInteger(name, parameters[name], 1, limit)
		return uint32(size), err
	}
	switch field.Type {
	case schema.TypeVector, schema.TypeFloat16Vector, schema.TypeBFloat16Vector:
		field.Dimension, err = parseSize("dim", maxDimension)
	case schema.TypeArray:
		if field.ElementType, err = decodeType(
			source.GetElementType(),
		); err != nil ||
			field.ElementType > schema.TypeString {
			return newUnsupportedError("array element type %s", source.GetElementType())
		}
		field.MaxCapacity, err = parseSize("max_capacity", maxArrayCapacity)
	}
	if err == nil && (field.Type == schema.TypeString || field.ElementType == schema.TypeString) {
		if field.AutoId && parameters["max_length"] == "" {
			parameters["max_length"] = strconv.Itoa(maxStringBytes)
		}
		field.MaxLength, err = parseSize("max_length", maxStringBytes)
	}
	return err
}

func parseInteger(name, text string, minimum, maximum int) (int, error) {
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum || value > maximum {
		return 0, newInvalidError("%s is %.64q, expected an integer in [%d, %d]", name, text, minimum, maximum)
	}
	return value, nil
}

// decodeDefaultValue validates value like a written row, and returns its column encoding.
func decodeDefaultValue(field *seguepb.Field, value *schemapb.ValueField) ([]byte, error) {
	var scalars *schemapb.ScalarField
	switch data := value.GetData().(type) {
	case *schemapb.ValueField_BoolData:
		scalars = wrapBools([]bool{data.BoolData})
	case *schemapb.ValueField_IntData:
		scalars = wrapInt32s([]int32{data.IntData})
	case *schemapb.ValueField_LongData:
		// pymilvus types a default by its Python value, so every integer arrives as an int64.
		switch narrowed := int32(data.LongData); {
		case field.GetType() == schema.TypeFloat:
			scalars = wrapFloat32s([]float32{float32(data.LongData)})
		case field.GetType() == schema.TypeDouble:
			double, err := jsonvalue.ParseDouble(strconv.FormatInt(data.LongData, 10))
			if err != nil {
				return nil, newInvalidError("%v", err)
			}
			scalars = wrapFloat64s([]float64{double})
		case field.GetType() != schema.TypeInt64 && int64(narrowed) == data.LongData:
			scalars = wrapInt32s([]int32{narrowed})
		default:
			scalars = wrapInt64s([]int64{data.LongData})
		}
	case *schemapb.ValueField_FloatData:
		if scalars = wrapFloat32s([]float32{data.FloatData}); field.GetType() == schema.TypeDouble {
			scalars = wrapFloat64s([]float64{float64(data.FloatData)})
		}
	case *schemapb.ValueField_DoubleData:
		if scalars = wrapFloat64s([]float64{data.DoubleData}); field.GetType() == schema.TypeFloat {
			scalars = wrapFloat32s([]float32{float32(data.DoubleData)})
		}
	case *schemapb.ValueField_StringData:
		// The Java SDK sends the text of a JSON default as a string.
		if scalars = wrapStrings([]string{data.StringData}); field.GetType() == schema.TypeJSON {
			scalars = wrapJSON([][]byte{[]byte(data.StringData)})
		}
	case *schemapb.ValueField_BytesData:
		scalars = wrapJSON([][]byte{data.BytesData})
	}
	decoded, err := decodeColumn(field, &schemapb.FieldData{Field: &schemapb.FieldData_Scalars{Scalars: scalars}}, 1)
	if err != nil {
		return nil, err
	}
	if err := schema.CheckValue(field, &decoded, 0); err != nil {
		return nil, newInvalidError("%v", err)
	}
	// The result is not nil for an empty string, since nil means that the field has no default.
	return append([]byte{}, decoded.Bytes(0)...), nil
}

func encodeDefaultValue(field *seguepb.Field) *schemapb.ValueField {
	if field.DefaultValue == nil {
		return nil
	}
	values := schema.NewColumn(field)
	values.Append(field.DefaultValue)
	value := &schemapb.ValueField{}
	switch field.GetType() {
	case schema.TypeBool:
		value.Data = &schemapb.ValueField_BoolData{BoolData: values.Data[0] != 0}
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		value.Data = &schemapb.ValueField_IntData{IntData: int32(values.Int64(0))}
	case schema.TypeInt64:
		value.Data = &schemapb.ValueField_LongData{LongData: values.Int64(0)}
	case schema.TypeFloat:
		value.Data = &schemapb.ValueField_FloatData{FloatData: float32(values.Float64(0))}
	case schema.TypeDouble:
		value.Data = &schemapb.ValueField_DoubleData{DoubleData: values.Float64(0)}
	case schema.TypeString:
		value.Data = &schemapb.ValueField_StringData{StringData: string(values.Data)}
	default:
		value.Data = &schemapb.ValueField_BytesData{BytesData: values.Data}
	}
	return value
}

// encodeSchema returns the schema as clients see it, without the dynamic field and the hidden ones.
func encodeSchema(collection *Collection) *schemapb.CollectionSchema {
	encoded := &schemapb.CollectionSchema{
		Name:        catalog.GetLocalName(collection),
		Description: string(getAttribute(collection, descriptionKey)),
		DbName:      catalog.FormatDatabaseName(collection.GetDatabase()),
		Functions:   encodeFunctions(getSchema(collection)),
	}
	for _, field := range getSchema(collection).GetFields() {
		if field.GetDynamic() {
			encoded.EnableDynamicField = true
			continue
		}
		if schema.IsHidden(field) {
			continue
		}
		described := encodeField(field)
		mergeFieldSettings(described, collection)
		encoded.Fields = append(encoded.Fields, described)
	}
	return encoded
}

func encodeField(field *seguepb.Field) *schemapb.FieldSchema {
	parameters := map[string]string{}
	for name, size := range map[string]uint32{"dim": field.GetDimension(), "max_length": field.GetMaxLength(), "max_capacity": field.GetMaxCapacity()} {
		if size > 0 {
			parameters[name] = strconv.Itoa(int(size))
		}
	}
	return &schemapb.FieldSchema{
		FieldID:          int64(field.GetId()),
		Name:             field.GetName(),
		Description:      field.GetDescription(),
		DataType:         milvusTypes[field.GetType()],
		ElementType:      milvusTypes[field.GetElementType()],
		TypeParams:       toPairs(parameters),
		IsPrimaryKey:     field.GetPrimaryKey(),
		AutoID:           field.GetAutoId(),
		IsPartitionKey:   field.GetPartitionKey(),
		Nullable:         field.GetNullable(),
		DefaultValue:     encodeDefaultValue(field),
		IsFunctionOutput: schema.IsFunctionOutput(field),
	}
}
