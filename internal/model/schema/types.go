package schema

import (
	"github.com/segue-db/segue/api/seguepb"
)

// Short names for the field types.
const (
	TypeBool   = seguepb.DataType_DATA_TYPE_BOOL
	TypeInt8   = seguepb.DataType_DATA_TYPE_INT8
	TypeInt16  = seguepb.DataType_DATA_TYPE_INT16
	TypeInt32  = seguepb.DataType_DATA_TYPE_INT32
	TypeInt64  = seguepb.DataType_DATA_TYPE_INT64
	TypeFloat  = seguepb.DataType_DATA_TYPE_FLOAT
	TypeDouble = seguepb.DataType_DATA_TYPE_DOUBLE
	TypeString = seguepb.DataType_DATA_TYPE_STRING
	TypeJSON   = seguepb.DataType_DATA_TYPE_JSON
	TypeArray  = seguepb.DataType_DATA_TYPE_ARRAY
	TypeVector = seguepb.DataType_DATA_TYPE_FLOAT_VECTOR
)

// TypeProperties describes a field type.
type TypeProperties struct {
	// Name is the name that clients use.
	Name string
	// IntegerBits and FloatBits are the size of a value, or 0 for a type of another kind.
	IntegerBits, FloatBits int
}

var typeProperties = [...]TypeProperties{
	TypeBool:   {Name: "Bool"},
	TypeInt8:   {Name: "Int8", IntegerBits: 8},
	TypeInt16:  {Name: "Int16", IntegerBits: 16},
	TypeInt32:  {Name: "Int32", IntegerBits: 32},
	TypeInt64:  {Name: "Int64", IntegerBits: 64},
	TypeFloat:  {Name: "Float", FloatBits: 32},
	TypeDouble: {Name: "Double", FloatBits: 64},
	TypeString: {Name: "VarChar"},
	TypeJSON:   {Name: "JSON"},
	TypeArray:  {Name: "Array"},
	TypeVector: {Name: "FloatVector"},
}

// GetTypeProperties returns the properties of a field type of this release.
func GetTypeProperties(dataType seguepb.DataType) TypeProperties { return typeProperties[dataType] }

// GetElementField returns a field that describes one element of an array field.
func GetElementField(field *seguepb.Field) *seguepb.Field {
	return &seguepb.Field{Type: field.GetElementType(), MaxLength: field.GetMaxLength()}
}
