package milvusapi

import (
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// decodeTextSettings adds the functions, enable_match and the analyzers of source to decoded, whose fields have IDs.
// An analyzer that nothing uses stays a setting without effect, so it needs no generation 3.
func decodeTextSettings(decoded *seguepb.Schema, source *schemapb.CollectionSchema) error {
	isInput := map[uint32]bool{}
	for index, function := range source.GetFunctions() {
		hasSameName := func(other *schemapb.FunctionSchema) bool { return other.GetName() == function.GetName() }
		if slices.ContainsFunc(source.GetFunctions()[:index], hasSameName) {
			return newInvalidError("function name %.255q occurs twice", function.GetName())
		}
		inputID, err := decodeFunction(decoded, function)
		if err != nil {
			return fmt.Errorf("function %.255q: %w", function.GetName(), err)
		}
		isInput[inputID] = true
	}
	for _, sent := range source.GetFields() {
		if sent.GetIsDynamic() {
			continue
		}
		field := schema.FindFieldByName(decoded, sent.GetName())
		if err := decodeFieldAnalyzer(field, sent, isInput[field.GetId()]); err != nil {
			return fmt.Errorf("field %q: %w", field.GetName(), err)
		}
	}
	return nil
}

func decodeFunction(decoded *seguepb.Schema, function *schemapb.FunctionSchema) (inputID uint32, err error) {
	if err := checkName("function", function.GetName()); err != nil {
		return 0, err
	}
	inputNames, outputNames := function.GetInputFieldNames(), function.GetOutputFieldNames()
	switch {
	case function.GetType() != schemapb.FunctionType_BM25:
		return 0, newUnsupportedError("schema functions of type %s; the only type is BM25", function.GetType())
	case len(inputNames) != 1 || len(outputNames) != 1:
		return 0, newInvalidError(
			"BM25 has %d input and %d output fields, expected 1 each",
			len(inputNames),
			len(outputNames),
		)
	case len(function.GetParams()) > 0:
		return 0, newInvalidError("BM25 takes no params; pass bm25_k1 and bm25_b to the index")
	case len(function.GetDescription()) > maxAttributeBytes:
		return 0, newInvalidError("the description exceeds the limit of %d bytes", maxAttributeBytes)
	}
	input, output := schema.FindFieldByName(decoded, inputNames[0]), schema.FindFieldByName(decoded, outputNames[0])
	switch {
	case input.GetType() != schema.TypeString:
		return 0, newInvalidError("the input %.255q is not a VarChar field", inputNames[0])
	case !schema.IsSparse(output):
		return 0, newInvalidError("the output %.255q is not a SparseFloatVector field", outputNames[0])
	case schema.IsFunctionOutput(output):
		return 0, newInvalidError("field %q is the output of two functions", output.GetName())
	}
	output.Bm25Function = &seguepb.Bm25Function{
		Name: function.GetName(), Description: function.GetDescription(), InputFieldId: input.GetId(),
	}
	return input.GetId(), nil
}

func decodeFieldAnalyzer(field *seguepb.Field, sent *schemapb.FieldSchema, isInput bool) (err error) {
	parameters := toMap(sent.GetTypeParams())
	field.EnableMatch = !isOff(parameters["enable_match"])
	switch {
	case sent.GetIsFunctionOutput() && !schema.IsFunctionOutput(field):
		return newInvalidError("is_function_output is set, but no function has this output")
	case !field.EnableMatch && !isInput:
		return nil
	case field.GetType() != schema.TypeString || isOff(parameters["enable_analyzer"]):
		return newInvalidError("enable_match and a BM25 function need a VarChar field with enable_analyzer")
	case !isOff(parameters["multi_analyzer_params"]):
		return newUnsupportedError("multi_analyzer_params")
	}
	field.Analyzer, err = decodeAnalyzer(parameters["analyzer_params"])
	return err
}

func encodeFunctions(collectionSchema *seguepb.Schema) (functions []*schemapb.FunctionSchema) {
	for _, output := range collectionSchema.GetFields() {
		if function := output.GetBm25Function(); function != nil {
			input := schema.FindField(collectionSchema, function.GetInputFieldId())
			functions = append(functions, &schemapb.FunctionSchema{
				Name: function.GetName(), Id: int64(output.GetId()), Description: function.GetDescription(),
				Type:            schemapb.FunctionType_BM25,
				InputFieldNames: []string{input.GetName()}, InputFieldIds: []int64{int64(input.GetId())},
				OutputFieldNames: []string{output.GetName()}, OutputFieldIds: []int64{int64(output.GetId())},
			})
		}
	}
	return functions
}
