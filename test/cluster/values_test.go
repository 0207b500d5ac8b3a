package cluster

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/transport/security"
	"github.com/segue-db/segue/test/valuemodel"
)

const (
	modelKeyCount = 2000
	// modelFilterCount is the number of filters for each collection in each storage state.
	modelFilterCount = 40
)

// modelCollection is a collection of every type, and the rows that it must have.
type modelCollection struct {
	*collection
	restPrefix string
	generator  *valuemodel.Generator
	// rows has a nil for each key number without a row.
	rows [modelKeyCount]valuemodel.Row
	// selectiveCount is the number of the checked filters that matched some rows but not all.
	filterCount, selectiveCount int
}

// createModelCollections creates a collection for each seed of SEGUE_VALUE_SEEDS, such as "1 2 3".
func (c *testCluster) createModelCollections() (collections []*modelCollection) {
	endpoint := c.readState().Endpoint
	client := milvuspb.NewMilvusServiceClient(c.dial(endpoint, "", security.TLSFiles{}))
	for text := range strings.FieldsSeq(cmp.Or(os.Getenv("SEGUE_VALUE_SEEDS"), "1 2")) {
		seed, err := strconv.ParseUint(text, 10, 64)
		require.NoError(c.t, err)
		created := &modelCollection{
			collection: &collection{testCluster: c, name: "seed_" + text, client: client},
			restPrefix: "http://" + endpoint + "/v2/vectordb/", generator: valuemodel.NewGenerator(seed),
		}
		created.createSchema()
		collections = append(collections, created)
	}
	return collections
}

func (c *modelCollection) createSchema() {
	definitions := []string{`{"fieldName":"vector","dataType":"FloatVector","elementTypeParams":{"dim":2}}`}
	for _, field := range append(valuemodel.ListFields(), c.getKeyField()) {
		dataType, parameters := fmt.Sprintf(`"dataType":%q`, field.Type), []string{}
		if field.IsArray {
			dataType = fmt.Sprintf(`"dataType":"Array","elementDataType":%q`, field.Type)
			parameters = append(parameters, `"max_capacity":16`)
		}
		if field.Type == "VarChar" {
			parameters = append(parameters, `"max_length":16`)
		}
		definitions = append(
			definitions,
			fmt.Sprintf(`{"fieldName":%q,%s,"isPrimary":%t,"nullable":%t,"elementTypeParams":{%s}}`,
				field.Name, dataType, field.Name == "id", field.Name != "id", strings.Join(parameters, ",")),
		)
	}
	c.callREST("collections/create", `"consistencyLevel":"Strong","params":{"shardsNum":2},
		"indexParams":[{"fieldName":"vector","metricType":"L2"}],
		"schema":{"enableDynamicField":true,"fields":[`+strings.Join(definitions, ",")+"]}")
}

// writeRandomRows writes a quarter of the rows through each write path. Some replace older rows.
func (c *modelCollection) writeRandomRows(rowCount int) {
	for _, write := range []func([]valuemodel.Row){c.writeOverGRPC, c.writeOverREST, c.importJSONLines, c.importParquet} {
		var rows []valuemodel.Row
		for _, number := range c.generator.Perm(modelKeyCount)[:rowCount/4] {
			c.rows[number] = c.generator.GenerateRow(number)
			rows = append(rows, c.rows[number])
		}
		write(rows)
	}
}

// listMatches returns the matching rows in key order.
func (c *modelCollection) listMatches(filter valuemodel.Filter) []valuemodel.Row {
	return slices.DeleteFunc(
		slices.Clone(c.rows[:]),
		func(row valuemodel.Row) bool { return row == nil || !filter.Matches(row) },
	)
}

func (c *modelCollection) countLiveRows() int { return len(c.listMatches(matchEveryRow)) }

var matchEveryRow = valuemodel.Filter{Text: "id is not null", Matches: func(valuemodel.Row) bool { return true }}

// checkFilter compares a query, a count and two searches with the model.
func (c *modelCollection) checkFilter(transport modelTransport, filter valuemodel.Filter, stage string) {
	description := fmt.Sprintf(
		"%s, %s, %T: %s with %s",
		c.name,
		stage,
		transport,
		filter.Text,
		valuemodel.Format(filter.Templates),
	)
	rowsByKey := map[string]valuemodel.Row{}
	for _, row := range c.listMatches(matchEveryRow) {
		rowsByKey[valuemodel.Format(row["id"])] = row
	}
	matchCount := len(c.listMatches(filter))
	requireMatches := func(keys []any, expectedCount int) {
		unseenRows := maps.Clone(rowsByKey)
		for _, key := range keys {
			row := unseenRows[valuemodel.Format(key)]
			if row == nil || !filter.Matches(row) {
				c.t.Fatalf("%s: key %v is repeated, deleted or no match: %s", description, key, valuemodel.Format(row))
			}
			delete(unseenRows, valuemodel.Format(key))
		}
		require.Equal(c.t, expectedCount, len(keys), description)
	}
	var keys []any
	for _, row := range transport.queryRows(filter, "id") {
		keys = append(keys, row["id"])
	}
	requireMatches(keys, matchCount)
	requireMatches(transport.searchKeys(filter, modelKeyCount), matchCount)
	requireMatches(transport.searchKeys(filter, 5), min(matchCount, 5))
	require.Equal(
		c.t,
		fmt.Sprint(matchCount),
		valuemodel.Format(transport.queryRows(filter, "count(*)")[0]["count(*)"]),
		description,
	)
	c.filterCount++
	if 0 < matchCount && matchCount < len(rowsByKey) {
		c.selectiveCount++
	}
}

// checkState checks random filters, deletes by some, and compares every value of the remaining rows.
func (c *modelCollection) checkState(stage string) {
	transports := []modelTransport{grpcTransport{c}, restTransport{c}}
	for index := range modelFilterCount {
		c.checkFilter(transports[index%2], c.generator.GenerateFilter(0, 0), stage)
	}
	for _, transport := range transports {
		const deletedRange = modelKeyCount / 20
		firstNumber := c.generator.IntN(modelKeyCount - deletedRange)
		filter := c.generator.GenerateFilter(firstNumber, firstNumber+deletedRange)
		transport.deleteMatches(filter)
		for number, row := range c.rows {
			if row != nil && filter.Matches(row) {
				c.rows[number] = nil
			}
		}
		description := fmt.Sprintf("%s, %s, %T, after the delete of %s", c.name, stage, transport, filter.Text)
		expected, stored := c.listMatches(matchEveryRow), transport.queryRows(matchEveryRow, "*")
		require.Equal(c.t, len(expected), len(stored), description)
		for index, row := range expected {
			require.Equal(c.t, valuemodel.Format(row), valuemodel.Format(stored[index]), description)
		}
	}
}

// compactFully returns when the segments hold no dead row.
func (c *modelCollection) compactFully() {
	c.flush()
	c.compact()
	c.waitForStatus(func(*seguepb.ClusterStatus) bool {
		rowCount := 0
		for _, segment := range c.listSegments() {
			rowCount += int(segment.GetRowCount())
		}
		return rowCount == c.countLiveRows()
	})
}

func TestValuesAndFiltersAgreeWithTheModelInEveryStorageState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, ServerFlags: map[string][]string{
		// With larger segments, each flush would be merged at once, which converts the old segments.
		localcluster.RoleCoordinator: {
			"--flush-interval=1h", "--min-training-rows=1000", "--gc-grace-period=-1s", "--segment-bytes=524288",
		},
	}})
	collections := c.createModelCollections()
	runStage := func(stage string, prepare func(*modelCollection)) {
		for _, items := range collections {
			prepare(items)
			items.checkState(stage)
		}
	}
	runStage("generation 1, log tail", func(items *modelCollection) { items.writeRandomRows(300) })
	require.Empty(t, c.getSegmentVersions())
	runStage("generation 1, flushed", (*modelCollection).flush)
	runStage("generation 1, compacted", func(items *modelCollection) {
		items.writeRandomRows(300)
		items.compactFully()
	})
	// A segment with 512 rows or more gets the filter indexes of earlier reads before it serves.
	runStage("generation 1, with filter indexes", func(items *modelCollection) {
		items.writeRandomRows(2000)
		items.compactFully()
		c.waitForStatus(func(*seguepb.ClusterStatus) bool {
			return !slices.ContainsFunc(
				items.listSegments(),
				func(segment *seguepb.Segment) bool { return len(segment.GetIndexes()) == 0 },
			)
		})
	})

	_, err := c.admin.SetConversionPaused(c.ctx, true)
	require.NoError(t, err)
	c.upgradeUntil(localcluster.StageFinalized)
	// A node writes the old formats until it has seen the gate.
	for !slices.Contains(c.getSegmentVersions(), 2) {
		collections[0].writeOverGRPC(collections[0].listMatches(matchEveryRow)[:1])
		collections[0].flush()
	}
	runStage("both formats", func(items *modelCollection) {
		items.writeRandomRows(100)
		items.flush()
	})
	require.Equal(t, []uint32{1, 2}, c.getSegmentVersions())
	_, err = c.admin.SetConversionPaused(c.ctx, false)
	require.NoError(t, err)
	runStage("conversion resumed", func(*modelCollection) {})
	c.upgradeUntil(localcluster.StageConverted)
	require.Equal(t, []uint32{2}, c.getSegmentVersions())
	runStage("generation 2, converted, with a log tail", func(items *modelCollection) { items.writeRandomRows(300) })
	runStage("generation 2, compacted", (*modelCollection).compactFully)
	for _, items := range collections {
		require.Greater(t, items.selectiveCount, items.filterCount/2, "most filters must divide the rows")
	}
}

func TestQueryNodesOfAPreviousReleaseEvaluateFiltersByTheCurrentRules(t *testing.T) {
	directory := getPreviousDirectory(t)
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) {
		config.Binaries = map[uint32]string{2: filepath.Join(directory, "segue")}
	}))
	for _, node := range c.readState().Nodes {
		if node.Role == localcluster.RoleQuery {
			require.NoError(t, c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}))
		}
	}
	collections := c.createModelCollections()
	for _, items := range collections {
		for range 3 {
			items.writeRandomRows(1000)
			items.checkState("previous query nodes")
			items.flush()
		}
	}
}
