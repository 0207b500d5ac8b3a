package rest

import (
	"cmp"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

const (
	// maxSparseTextBytes bounds the memory in which one sparse vector is parsed.
	maxSparseTextBytes = 1 << 20
	// sparseQueryFactor is the memory of a decoded query text or sparse query vector for each byte of its JSON text.
	sparseQueryFactor = 16
)

// functionDefinition has the members of schema.functions in a creation and in a description.
type functionDefinition struct {
	Name             string     `json:"name"`
	Description      string     `json:"description"`
	Type             string     `json:"type"`
	InputFieldNames  []string   `json:"inputFieldNames"`
	OutputFieldNames []string   `json:"outputFieldNames"`
	Params           jsonValues `json:"params,omitempty"`
}

func (d *functionDefinition) convertToSchema() (*schemapb.FunctionSchema, error) {
	functionType, isKnown := schemapb.FunctionType_value[d.Type]
	if !isKnown {
		return nil, milvusapi.NewError(milvusapi.ErrUnsupported, "function type %.64q", d.Type)
	}
	return &schemapb.FunctionSchema{
		Name: d.Name, Description: d.Description, Type: schemapb.FunctionType(functionType),
		InputFieldNames: d.InputFieldNames, OutputFieldNames: d.OutputFieldNames, Params: d.Params.listPairs(),
	}, nil
}

func describeFunctions(functions []*schemapb.FunctionSchema) []functionDefinition {
	definitions := []functionDefinition{}
	for _, function := range functions {
		definitions = append(definitions, functionDefinition{
			Name: function.GetName(), Description: function.GetDescription(), Type: function.GetType().String(),
			InputFieldNames: function.GetInputFieldNames(), OutputFieldNames: function.GetOutputFieldNames(),
		})
	}
	return definitions
}

func (s *scanner) readSparseVector() ([]byte, error) {
	text, err := s.skipValue()
	if err != nil {
		return nil, err
	}
	if len(text) > maxSparseTextBytes {
		return nil, newInvalidError(
			"the sparse vector has %d bytes, and the limit is %d",
			len(text),
			maxSparseTextBytes,
		)
	}
	if !gjson.ValidBytes(text) {
		return nil, newInvalidError("the sparse vector %.64s is not valid JSON", text)
	}
	vector, err := schema.ParseSparseJSON(text)
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	return vector, nil
}

// readSparseQueries returns nil unless text starts like an array of query texts or of sparse vectors.
func readSparseQueries(text []byte, reservation *milvusapi.Reservation) (*commonpb.PlaceholderValue, error) {
	input := scanner{text: text}
	placeholder, readQuery := &commonpb.PlaceholderValue{Tag: "$0"}, input.readString
	switch lookahead := input; {
	case !lookahead.consumeByte('['):
		return nil, nil
	case lookahead.peekByte() == '"':
		placeholder.Type = commonpb.PlaceholderType_VarChar
	case lookahead.peekByte() == '{':
		placeholder.Type, readQuery = commonpb.PlaceholderType_SparseFloatVector, input.readSparseVector
	default:
		return nil, nil
	}
	if err := reservation.Grow(sparseQueryFactor * len(text)); err != nil {
		return nil, err
	}
	err := input.readArray(func() error {
		if len(placeholder.Values) == milvusapi.MaxQueryCount {
			return newInvalidError("a search has at most %d queries", milvusapi.MaxQueryCount)
		}
		query, err := readQuery()
		placeholder.Values = append(placeholder.Values, query)
		return err
	})
	if err := cmp.Or(err, input.checkEnd()); err != nil {
		return nil, fmt.Errorf("data, an array of texts or of sparse vectors: %w", err)
	}
	return placeholder, nil
}
