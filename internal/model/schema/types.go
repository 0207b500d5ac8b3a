package schema

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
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
	TypeSparse = seguepb.DataType_DATA_TYPE_SPARSE_FLOAT_VECTOR

	TypeFloat16Vector  = seguepb.DataType_DATA_TYPE_FLOAT16_VECTOR
	TypeBFloat16Vector = seguepb.DataType_DATA_TYPE_BFLOAT16_VECTOR
)

// VectorKind selects the index that searches a field.
type VectorKind uint8

// The kinds of field types.
const (
	NoVector VectorKind = iota
	DenseVector
	SparseVector
)

// TypeProperties describes a field type.
type TypeProperties struct {
	// Name is the name that clients use.
	Name string
	// IntegerBits and FloatBits are the size of a value, or 0 for a type of another kind.
	IntegerBits, FloatBits int
	// Width is the size of a value in a column, or of a component of a dense vector. It is 0 for a variable width.
	Width      int
	VectorKind VectorKind
	// Encoding is that of a dense vector.
	Encoding column.Encoding
}

var typeProperties = [...]TypeProperties{
	TypeBool:   {Name: "Bool", Width: 1},
	TypeInt8:   {Name: "Int8", IntegerBits: 8, Width: 8},
	TypeInt16:  {Name: "Int16", IntegerBits: 16, Width: 8},
	TypeInt32:  {Name: "Int32", IntegerBits: 32, Width: 8},
	TypeInt64:  {Name: "Int64", IntegerBits: 64, Width: 8},
	TypeFloat:  {Name: "Float", FloatBits: 32, Width: 8},
	TypeDouble: {Name: "Double", FloatBits: 64, Width: 8},
	TypeString: {Name: "VarChar"},
	TypeJSON:   {Name: "JSON"},
	TypeArray:  {Name: "Array"},
	TypeVector: {Name: "FloatVector", Width: 4, VectorKind: DenseVector},
	TypeSparse: {Name: "SparseFloatVector", VectorKind: SparseVector},

	TypeFloat16Vector:  {Name: "Float16Vector", Width: 2, VectorKind: DenseVector, Encoding: column.Float16},
	TypeBFloat16Vector: {Name: "BFloat16Vector", Width: 2, VectorKind: DenseVector, Encoding: column.BFloat16},
}

// GetTypeProperties returns the properties of a field type, or zero ones if this release lacks it.
func GetTypeProperties(dataType seguepb.DataType) TypeProperties {
	if uint(dataType) >= uint(len(typeProperties)) {
		return TypeProperties{}
	}
	return typeProperties[dataType]
}

// GetEncoding returns the stored form of the components of a dense vector field. It is Float32 for any other field.
func GetEncoding(field *seguepb.Field) column.Encoding {
	return GetTypeProperties(field.GetType()).Encoding
}

// GetElementField returns a field that describes one element of an array field.
func GetElementField(field *seguepb.Field) *seguepb.Field {
	return &seguepb.Field{Type: field.GetElementType(), MaxLength: field.GetMaxLength()}
}
