package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// This file creates the collection of an import, and refuses each flag that would have no effect.

const metricKey = "metric_type"

// inspectInputs opens each file, so that an absent one, a damaged header or a wrong checksum stops the import
// before its first change.
func (i *importer) inspectInputs(ctx context.Context) (err error) {
	if i.partitionsByPath, err = listPartitions(i.options, i.pathDepths); err != nil {
		return err
	}
	hasJSONLines := false
	err = i.visitInputs(ctx, func(file *input) error {
		i.totalBytes += file.size
		i.layouts = append(i.layouts, file.layout)
		hasJSONLines = hasJSONLines || file.format == JSONLines
		switch source := file.source.(type) {
		case *parquetSource:
			return verifyPageChecksums(file.files[0], source.reader.ParquetReader().MetaData())
		case *jsonSource:
			return source.text.verifyCompression()
		case *csvSource:
			return source.inferTypes(i.checkCanceled)
		}
		return nil
	})
	hasCSV := false
	for _, file := range i.layouts {
		if file.format.isDelimited() {
			hasCSV = true
			i.options.applyCSVTypes(file.columns)
		}
	}
	if err == nil && i.options.Delimiter != 0 && !hasCSV {
		return errors.New("--delimiter applies to CSV, and no file has that format; see --format")
	}
	// Any row of JSON Lines can have a key that the first lacks.
	if names := i.options.listAbsentNames(); err == nil && len(names) > 0 && !hasJSONLines {
		return fmt.Errorf("--rename or --ignore names %q, and no file has such a column", names)
	}
	return err
}

// listAbsentNames returns the columns of Renames and Ignored that no file has had so far.
func (o *ImportOptions) listAbsentNames() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(o.isNameFound)), func(name string) bool {
		return o.isNameFound[name].Load()
	})
}

func (i *importer) prepareCollection(ctx context.Context) (err error) {
	name := i.options.Collection
	i.collection, err = i.client.describeCollection(ctx, name)
	switch isAbsent := isRefusal(err, milvusapi.ErrCollectionNotFound); {
	case isAbsent && !i.options.Create:
		return fmt.Errorf("collection %q does not exist; pass --create to create it", name)
	case isAbsent:
		return i.createCollection(ctx)
	case err != nil:
		return err
	}
	if err := i.completeCreation(ctx); err != nil {
		return err
	}
	existing, err := i.client.readDefinition(ctx, i.collection)
	if err != nil {
		return err
	}
	if err := i.checkFlags(existing); err != nil {
		return fmt.Errorf("collection %q exists: %w", name, err)
	}
	return nil
}

func (i *importer) createCollection(ctx context.Context) error {
	name := i.options.Collection
	created, err := i.buildDefinition()
	if err != nil {
		return fmt.Errorf("%s: %w", i.options.Paths[i.findSchemaFileIndex()], err)
	}
	if err := i.client.createCollection(ctx, name, created); err != nil {
		return fmt.Errorf("create collection %q: %w", name, err)
	}
	if i.collection, err = i.client.describeCollection(ctx, name); err != nil {
		return err
	}
	var fields []string
	for _, field := range i.collection.schema.GetFields() {
		fields = append(fields, field.GetName()+" "+schema.GetTypeProperties(field.GetType()).Name)
	}
	i.client.reportNotice("created collection %s (%s)", name, strings.Join(fields, ", "))
	return nil
}

// completeCreation creates the indexes that an interrupted run has not. The cluster refuses these calls, and changes
// nothing, if the collection has another schema or other indexes.
func (i *importer) completeCreation(ctx context.Context) error {
	if !i.options.Create {
		return nil
	}
	created, err := i.buildDefinition()
	if err != nil {
		// No run can have created the collection from this file.
		return nil
	}
	// A field keeps its metric after its index is dropped.
	created.Indexes = slices.DeleteFunc(created.Indexes, func(index indexDefinition) bool {
		return i.collection.getMetric(index.Field) != ""
	})
	if err := i.client.createCollection(ctx, i.options.Collection, created); !isAlreadyExists(err) {
		return err
	}
	return nil
}

// findSchemaFileIndex returns the index of the file that defines a created collection.
func (i *importer) findSchemaFileIndex() int {
	return max(slices.IndexFunc(i.layouts, func(file layout) bool { return file.hasRows || file.definition != nil }), 0)
}

// buildDefinition returns the collection that --create creates.
func (i *importer) buildDefinition() (created *definition, err error) {
	first := i.layouts[i.findSchemaFileIndex()]
	if created = first.definition; created == nil {
		if created, err = inferDefinition(first.columns, first.hasOnlyVectors, i.options); err != nil {
			return nil, err
		}
	}
	if err := i.adaptDefinition(created); err != nil {
		return nil, err
	}
	collectionSchema, err := created.decodeSchema()
	if err != nil {
		return nil, err
	}
	for _, name := range i.listMetricFields(collectionSchema) {
		created.setMetric(name, i.options.Metric)
	}
	return created, i.checkFlags(created)
}

// listMetricFields returns the vector fields to which --metric applies.
func (i *importer) listMetricFields(collectionSchema *seguepb.Schema) []string {
	switch {
	case i.options.Metric == "":
		return nil
	case len(i.options.VectorFields) > 0:
		return i.options.VectorFields
	}
	return listVectorFields(collectionSchema)
}

// checkFlags refuses a flag that contradicts a collection.
func (i *importer) checkFlags(target *definition) error {
	collectionSchema, err := target.decodeSchema()
	if err != nil {
		return err
	}
	options, keyName := i.options, schema.FindPrimaryKey(collectionSchema).GetName()
	for _, name := range options.VectorFields {
		if _, err := chooseVectorField(collectionSchema, name); err != nil {
			return err
		}
	}
	for _, name := range i.listMetricFields(collectionSchema) {
		if metric := target.getMetric(name); !strings.EqualFold(metric, options.Metric) {
			return fmt.Errorf(
				"--metric is %s, and field %q has %s; omit the flag, or create an index with that metric first",
				options.Metric,
				name,
				cmp.Or(metric, "no index"),
			)
		}
	}
	lacksKeys := func(file layout) bool { return !file.hasColumn(keyName) }
	isNumberedFromZero := func(file layout) bool { return options.FirstKey == nil && file.hasRows && lacksKeys(file) }
	hasKeys := func(file layout) bool { return file.hasRows && !lacksKeys(file) }
	// The application chooses the keys of such a collection, so a file without them probably has them under another name.
	omitsExpectedKeys := func(file layout) bool {
		return isNumberedFromZero(file) && !file.hasOnlyVectors && !schema.FindPrimaryKey(collectionSchema).GetAutoId()
	}
	switch {
	case slices.ContainsFunc(i.layouts, omitsExpectedKeys):
		return fmt.Errorf(
			"%s has no column %q, the primary key; name it with --rename, or number the rows with --first-key",
			options.Paths[slices.IndexFunc(i.layouts, omitsExpectedKeys)],
			keyName,
		)
	case slices.ContainsFunc(i.layouts, isNumberedFromZero) && slices.ContainsFunc(i.layouts, hasKeys):
		return errors.New("numbering the rows of a file from 0 could repeat the keys of another file; pass --first-key")
	case options.KeyField != "" && options.KeyField != keyName:
		return fmt.Errorf("--key-field is %q, and the primary key is %q; see --rename", options.KeyField, keyName)
	case options.ShardCount > target.ShardCount:
		// A higher count can be the result of splits during an interrupted run.
		return fmt.Errorf(
			"--shards is %d, and the collection has %d; omit the flag",
			options.ShardCount,
			target.ShardCount,
		)
	case options.FirstKey != nil && !slices.ContainsFunc(i.layouts, lacksKeys):
		return errors.New("--first-key numbers the rows of files without keys, and every file has keys; see --ignore")
	}
	return i.checkNumberedFilesDistinct(func(file layout) bool { return file.hasRows && lacksKeys(file) })
}

func (d *definition) getMetric(fieldName string) string {
	for _, index := range d.Indexes {
		for _, parameter := range index.Parameters {
			if index.Field == fieldName && parameter.GetKey() == metricKey {
				return parameter.GetValue()
			}
		}
	}
	return ""
}

// setMetric adds an index if the field has none.
func (d *definition) setMetric(fieldName, metric string) {
	position := slices.IndexFunc(d.Indexes, func(index indexDefinition) bool { return index.Field == fieldName })
	if position < 0 {
		position = len(d.Indexes)
		d.Indexes = append(d.Indexes, indexDefinition{Field: fieldName})
	}
	index := &d.Indexes[position]
	index.Parameters = slices.DeleteFunc(index.Parameters, func(parameter *commonpb.KeyValuePair) bool {
		return parameter.GetKey() == metricKey
	})
	index.Parameters = append(index.Parameters, &commonpb.KeyValuePair{Key: metricKey, Value: metric})
}
