package cluster

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

type restAnswer struct {
	Code    int
	Message string
	Data    json.RawMessage
}

// startRESTCall sends the headers of a call to the first proxy. The result sends its body.
func (c *testCluster) startRESTCall(path, idempotencyKey, body string) (finishCall func() restAnswer) {
	connection, err := net.Dial("tcp", c.readState().Proxies[0])
	require.NoError(c.t, err)
	_, err = fmt.Fprintf(connection, "POST /v2/vectordb/%s HTTP/1.1\r\nHost: segue\r\nIdempotency-Key: %s\r\n"+
		"Content-Length: %d\r\n\r\n", path, idempotencyKey, len(body))
	require.NoError(c.t, err)
	return func() (answer restAnswer) {
		defer connection.Close()
		_, err := io.WriteString(connection, body)
		require.NoError(c.t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(c.t, err)
		defer response.Body.Close()
		require.NoError(c.t, json.NewDecoder(response.Body).Decode(&answer))
		return answer
	}
}

func (c *testCluster) requireRESTData(path, idempotencyKey, body string) string {
	c.t.Helper()
	answer := c.startRESTCall(path, idempotencyKey, body)()
	require.Zero(c.t, answer.Code, answer.Message)
	return string(answer.Data)
}

func (c *testCluster) requireFormerTargetError(path, idempotencyKey, body string) {
	c.t.Helper()
	answer := c.startRESTCall(path, idempotencyKey, body)()
	require.NotZero(c.t, answer.Code)
	require.Contains(c.t, answer.Message, "send it with a new key to write to the current collection")
}

func (c *testCluster) requireRESTCount(expected int, name, filter string) {
	c.t.Helper()
	query := `{"collectionName":%q,"filter":%q,"outputFields":["count(*)"],"consistencyLevel":"Strong"}`
	actual := c.requireRESTData("entities/query", "", fmt.Sprintf(query, name, filter))
	require.JSONEq(c.t, fmt.Sprintf(`[{"count(*)":%d}]`, expected), actual)
}

func TestKeyedResendAfterAnAliasChangeIsNotAppliedToTheNewTarget(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	const rows = `"data":[{"vector":[1,2],"label":1},{"vector":[1,3],"label":2}]}`
	for _, name := range []string{"first", "second"} {
		c.requireRESTData(
			"collections/create",
			"",
			fmt.Sprintf(`{"collectionName":%q,"dimension":2,"autoID":true}`, name),
		)
	}
	c.requireRESTData("entities/insert", "", `{"collectionName":"second",`+rows)
	c.requireRESTData("aliases/create", "", `{"collectionName":"first","aliasName":"live"}`)
	sendWrites := func(sendCall func(path, body string)) {
		sendCall("entities/insert", `{"collectionName":"live",`+rows)
		sendCall("entities/upsert", `{"collectionName":"live","data":[{"id":1,"vector":[1,2],"label":3}]}`)
		sendCall("entities/delete", `{"collectionName":"live","filter":"label == 2"}`)
	}
	requireCounts := func(name string, counts ...int) {
		for index, count := range counts {
			c.requireRESTCount(count, name, fmt.Sprint("label == ", index+1))
		}
	}
	sendWrites(func(path, body string) { c.requireRESTData(path, "a"+path, body) })
	c.requireRESTData("aliases/alter", "", `{"collectionName":"second","aliasName":"live"}`)
	// A proxy that has not learnt the change would answer for the former target.
	requireCounts("live", 1, 1, 0)
	sendWrites(func(path, body string) { c.requireFormerTargetError(path, "a"+path, body) })
	requireCounts("second", 1, 1, 0)
	sendWrites(func(path, body string) { c.requireRESTData(path, "b"+path, body) })
	requireCounts("second", 2, 0, 1)
	requireCounts("first", 1, 0, 1)
}

func TestStalledRESTWriteIsRefusedOnlyAfterADeleteThatMatchesItsRows(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	c.requireRESTData("collections/create", "", `{"collectionName":"items","dimension":2,"autoID":true}`)
	const body = `{"collectionName":"items","data":[{%s"vector":[1,2],"label":%q}]}`
	const deletion = `{"collectionName":"items","filter":"label == 'expired'"}`
	c.requireRESTData("entities/delete", "", deletion)
	finishMatching := c.startRESTCall("entities/upsert", "", fmt.Sprintf(body, `"id":1,`, "expired"))
	finishUpsert := c.startRESTCall("entities/upsert", "", fmt.Sprintf(body, `"id":2,`, "current"))
	finishInsert := c.startRESTCall("entities/insert", "", fmt.Sprintf(body, "", "current"))
	time.Sleep(3 * time.Second)
	c.requireRESTData("entities/delete", "", deletion)
	require.Contains(t, finishMatching().Message, "this attempt wrote no row")
	require.Empty(t, finishUpsert().Message)
	require.Empty(t, finishInsert().Message)
	c.requireRESTCount(0, "items", "label == 'expired'")
	c.requireRESTCount(2, "items", "label == 'current'")
}

func TestKeyedDeleteThatMatchedNoRowIsNotAppliedAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	c.requireRESTData("collections/create", "", `{"collectionName":"items","dimension":2}`)
	const deletion = `{"collectionName":"items","filter":"label == 1"}`
	c.requireRESTData("entities/delete", "a", deletion)
	c.requireRESTData("entities/delete", "a", deletion)
	c.requireRESTData("entities/insert", "", `{"collectionName":"items","data":[{"id":1,"vector":[1,2],"label":1}]}`)
	require.NotZero(t, c.startRESTCall("entities/delete", "a", deletion)().Code)
	c.requireRESTCount(1, "items", "label == 1")
	c.requireRESTData("entities/delete", "b", deletion)
	c.requireRESTCount(0, "items", "label == 1")
}

func TestKeyedResendKeepsTheRowsOfTheNewTargetAfterAReleaseOrDropOfTheFormerOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	for _, action := range []string{"release", "drop"} {
		former, current, alias := action+"_former", action+"_current", action+"_live"
		makeBody := func(name, fields string) string { return fmt.Sprintf(`{"collectionName":%q%s}`, name, fields) }
		const rows = `,"data":[{"id":1,"vector":[1,2],"label":1}]`
		for _, name := range []string{former, current} {
			c.requireRESTData("collections/create", "", makeBody(name, `,"dimension":2`))
			c.requireRESTData("entities/insert", "", makeBody(name, rows))
		}
		aliasField := fmt.Sprintf(`,"aliasName":%q`, alias)
		c.requireRESTData("aliases/create", "", makeBody(former, aliasField))
		calls := [][2]string{
			{"entities/delete", `,"filter":"label == 1"`},
			{"entities/delete", `,"filter":"id in [1]"`},
			{"entities/upsert", `,"data":[{"id":1,"vector":[1,2],"label":2}]`},
		}
		for index, call := range calls {
			c.requireRESTData(call[0], fmt.Sprint(index), makeBody(alias, call[1]))
		}
		c.requireRESTData("aliases/alter", "", makeBody(current, aliasField))
		c.requireRESTData("collections/"+action, "", makeBody(former, ""))
		c.requireRESTCount(1, alias, "label == 1")
		for index, call := range calls {
			c.requireFormerTargetError(call[0], fmt.Sprint(index), makeBody(alias, call[1]))
			c.requireRESTCount(1, current, "label == 1")
		}
		c.requireRESTData(calls[0][0], "b", makeBody(alias, calls[0][1]))
		c.requireRESTCount(0, current, "label == 1")
	}
}

func TestKeyedResendIsFoundInACollectionThatWasDroppedBeforeTheProxyStarted(t *testing.T) {
	t.Parallel()
	startCluster(t, makeMinimalConfig()).checkResendsAfterDrop(func() {})
}

func TestKeyedResendIsFoundInACollectionThatWasPurgedBeforeTheProxyStarted(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.ServerFlags = map[string][]string{localcluster.RoleCoordinator: {"--gc-grace-period=-1s"}}
	c := startCluster(t, config)
	c.checkResendsAfterDrop(func() {
		directory, err := catalog.New(c.store).ReadDirectory(c.ctx)
		require.NoError(t, err)
		collectionID := catalog.ListDroppedCollections(directory)[0].ID
		// The collection with the highest ID keeps its record.
		c.createCollection("other", 1)
		c.runSeguectl("collection", "purge", "items")
		c.waitUntil("the purged record is deleted", func() bool {
			_, err := catalog.New(c.store).ReadCollection(c.ctx, collectionID)
			return errors.Is(err, objstore.ErrNotFound)
		})
	})
}

// checkResendsAfterDrop sends keyed writes again through a new proxy, after their collection has been replaced.
func (c *testCluster) checkResendsAfterDrop(afterDrop func()) {
	createWithRow := func() {
		c.requireRESTData("collections/create", "", `{"collectionName":"items","dimension":2}`)
		c.requireRESTData(
			"entities/insert",
			"",
			`{"collectionName":"items","data":[{"id":1,"vector":[1,2],"label":1}]}`,
		)
	}
	calls := [][2]string{
		{"entities/delete", `{"collectionName":"items","filter":"label == 1"}`},
		{"entities/delete", `{"collectionName":"items","filter":"id in [1]"}`},
		{"entities/upsert", `{"collectionName":"items","data":[{"id":1,"vector":[1,2],"label":2}]}`},
	}
	createWithRow()
	for index, call := range calls {
		c.requireRESTData(call[0], fmt.Sprint(index), call[1])
	}
	c.requireRESTData("collections/drop", "", `{"collectionName":"items"}`)
	afterDrop()
	createWithRow()
	c.restartNodes(localcluster.RoleProxy)
	for index, call := range calls {
		c.requireFormerTargetError(call[0], fmt.Sprint(index), call[1])
		c.requireRESTCount(1, "items", "label == 1")
	}
	c.requireRESTData(calls[0][0], "b", calls[0][1])
	c.requireRESTCount(0, "items", "label == 1")
}

func TestKeyedRESTResendIsFoundInAFormerTargetWithAnotherSchema(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	const upsert = `{"collectionName":"live","data":[{"id":1,"vector":[1,2],"label":%s}]}`
	// Without a type, the label is a key of the dynamic field.
	for index, labelType := range []string{"", "Int32", "Int64", ""} {
		fields := `{"fieldName":"id","dataType":"Int64","isPrimary":true},` +
			`{"fieldName":"vector","dataType":"FloatVector","elementTypeParams":{"dim":2}}`
		if labelType != "" {
			fields += fmt.Sprintf(`,{"fieldName":"label","dataType":%q}`, labelType)
		}
		c.requireRESTData("collections/create", "", fmt.Sprintf(`{"collectionName":"version%d","indexParams":`+
			`[{"fieldName":"vector","metricType":"L2"}],"schema":{"enableDynamicField":true,"fields":[%s]}}`, index, fields))
		aliasChange := fmt.Sprintf(`{"collectionName":"version%d","aliasName":"live"}`, index)
		if index == 0 {
			c.requireRESTData("aliases/create", "", aliasChange)
		} else {
			c.requireRESTData("aliases/alter", "", aliasChange)
			c.requireFormerTargetError("entities/upsert", fmt.Sprint("key", index-1), fmt.Sprintf(upsert, "1"))
			c.requireRESTCount(0, "live", "id == 1")
		}
		c.requireRESTData("entities/upsert", fmt.Sprint("key", index), fmt.Sprintf(upsert, "1"))
	}
	// These values fit only some of the former targets.
	for _, value := range []string{`"text"`, `[1]`, `{"a":true}`, `1.5`, `5000000000`} {
		c.requireRESTData("entities/upsert", "other"+value, fmt.Sprintf(upsert, value))
	}
}

func TestKeyOfAnotherCallIsRefusedAlsoAfterATakeover(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation, config.LogCount = localcluster.NewGeneration, 4
	c := startCluster(t, config)
	c.requireRESTData("collections/create", "",
		`{"collectionName":"items","dimension":2,"autoID":true,"params":{"shardsNum":4}}`)
	calls := [][2]string{
		{"entities/insert", `{"collectionName":"items","data":[{"vector":[1,2],"label":1}]}`},
		{"entities/insert", `{"collectionName":"items","data":[{"vector":[1,3],"label":1}]}`},
		{"entities/delete", `{"collectionName":"items","filter":"label == 2"}`},
		{"entities/delete", `{"collectionName":"items","filter":"id in [-9]"}`},
	}
	for id := range 4 {
		body := fmt.Sprintf(`{"collectionName":"items","data":[{"id":%d,"vector":[1,2],"label":1}]}`, -1-id)
		calls = append(calls, [2]string{"entities/upsert", body})
	}
	for index, call := range calls {
		c.requireRESTData(call[0], fmt.Sprint(index), call[1])
	}
	c.restartNodes(localcluster.RoleStream, localcluster.RoleProxy)
	for keyIndex := range calls {
		for index, call := range calls {
			answer := c.startRESTCall(call[0], fmt.Sprint(keyIndex), call[1])()
			if index == keyIndex {
				require.Empty(t, answer.Message)
			} else {
				require.Contains(t, answer.Message, "use a new key for each call")
			}
		}
	}
	c.requireRESTCount(6, "items", "label == 1")
}
