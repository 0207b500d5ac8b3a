package milvusapi

import (
	"cmp"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// ListDeclaredTargets returns the targets of the collection's partition key, its enable_match fields and its scalar index definitions.
func ListDeclaredTargets(record *seguepb.CollectionRecord) (targets []filter.IndexTarget) {
	for _, field := range record.GetSchema().GetFields() {
		if field.GetEnableMatch() {
			// A string field is a valid target.
			terms, _ := filter.NewIndexTarget(record.GetSchema(), field.GetId(), nil, true)
			targets = append(targets, terms)
		}
		if field.GetPartitionKey() {
			targets = append(targets, filter.GetFieldTarget(record.GetSchema(), field.GetId()))
		}
	}
	for _, index := range listIndexes(&Collection{Collection: record}) {
		if target, isScalar := findIndexTarget(record.GetSchema(), index); isScalar {
			targets = append(targets, target)
		}
	}
	return targets
}

// findIndexTarget returns false for a vector field, a whole JSON field, and a path that no filter can name.
func findIndexTarget(collection *seguepb.Schema, index indexDefinition) (filter.IndexTarget, bool) {
	field := schema.FindFieldByName(collection, index.FieldName)
	if field != nil && field.GetType() != schema.TypeJSON {
		target, err := filter.NewIndexTarget(collection, field.GetId(), nil, field.GetType() == schema.TypeArray)
		return target, err == nil
	}
	parameters, err := flattenIndexParameters(index.Parameters)
	if err != nil {
		return filter.IndexTarget{}, false
	}
	condition, err := filter.Parse(collection, cmp.Or(parameters["json_path"], index.FieldName)+" is null", nil)
	if err != nil || len(condition.GetOperands()) != 1 {
		return filter.IndexTarget{}, false
	}
	subject := condition.GetOperands()[0]
	isElements := strings.HasPrefix(strings.ToUpper(parameters["json_cast_type"]), "ARRAY")
	target, err := filter.NewIndexTarget(collection, subject.GetFieldId(), subject.GetPath(), isElements)
	return target, err == nil && (len(subject.GetPath()) > 0 || isElements)
}
