package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/segue-db/segue/internal/dev/history"
)

const (
	// restTimeoutCode is the only code after which the outcome of a write is unknown.
	restTimeoutCode = 10001
	// maxRESTLimit is the largest limit of a query.
	maxRESTLimit = 16384
)

// restClient calls the REST v2 API of one endpoint. It never retries.
type restClient struct {
	baseURL, token string
	httpClient     *http.Client
}

// newRESTClients returns one client for each endpoint.
func newRESTClients(config clientConfig) (clients []*restClient) {
	scheme := "http://"
	if config.tls != nil {
		scheme = "https://"
	}
	transport := &http.Transport{TLSClientConfig: config.tls, MaxIdleConnsPerHost: 16, IdleConnTimeout: time.Second}
	httpClient := &http.Client{Transport: transport}
	for _, endpoint := range config.endpoints {
		clients = append(clients, &restClient{baseURL: scheme + endpoint, token: config.token, httpClient: httpClient})
	}
	return clients
}

// callAction posts parameters to an action of the group entities, and decodes the data of the response.
func (c *restClient) callAction(
	ctx context.Context, operation *history.Operation, action string, parameters map[string]any, data any,
) error {
	operation.Detail += " REST " + action + " via " + c.baseURL
	ctx, cancel := context.WithTimeout(ctx, getRequestTimeout(operation))
	defer cancel()
	body, err := json.Marshal(parameters)
	if err != nil {
		return err
	}
	url := c.baseURL + "/v2/vectordb/entities/" + action
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.httpClient.Do(request)
	if networkError, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && networkError.Op == "dial" {
		return refusalError{err}
	} else if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return decodeRESTResponse(body, data)
}

func decodeRESTResponse(body []byte, data any) error {
	response := struct {
		Code    int
		Message string
		Data    any
	}{Data: data}
	if err := json.Unmarshal(body, &response); err != nil {
		return fmt.Errorf("%w: %w", errWrongContent, err)
	}
	err := fmt.Errorf("code %d: %s", response.Code, response.Message)
	switch response.Code {
	case 0:
		return nil
	case restTimeoutCode:
		return err
	}
	return refusalError{err}
}

func (c *restClient) putRows(ctx context.Context, t table, operation *history.Operation, upsert bool) error {
	var objects []map[string]any
	for _, row := range operation.Rows {
		object := map[string]any{
			slotField: row.Slot, versionField: row.Version,
			payloadField: t.getPayload(row.Version), vectorField: getVector(row.Version),
		}
		if t.hasFeatures {
			addFeatureMembers(object, row)
		}
		switch t.keyType {
		case int64Key:
			object[keyField] = row.Slot
		case stringKey:
			object[keyField] = formatStringKey(row.Slot)
		}
		objects = append(objects, object)
	}
	action := "insert"
	if upsert {
		action = "upsert"
	}
	parameters := map[string]any{"collectionName": t.name, "data": objects}
	if t.keyType != autoKey {
		return c.callAction(ctx, operation, action, parameters, nil)
	}
	var result struct{ InsertIDs []int64 }
	if err := c.callAction(ctx, operation, action, parameters, &result); err != nil {
		return err
	}
	return storeAutoIDs(operation.Rows, result.InsertIDs)
}

func (c *restClient) deleteRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	return c.callAction(ctx, operation, "delete", map[string]any{"collectionName": t.name, "filter": filter}, nil)
}

// restRow is a row or a hit.
type restRow struct {
	ID            json.RawMessage
	Slot, Version int64
	Payload       string
	Vector        []float32
	Distance      float32
}

func (t table) decodeRESTRows(objects []restRow) (rows []history.Row, scores []float32, err error) {
	for _, object := range objects {
		content := rowContent{
			slot:    object.Slot,
			version: object.Version,
			payload: object.Payload,
			vector:  object.Vector,
		}
		var key any = &content.int64Key
		if t.keyType == stringKey {
			key = &content.stringKey
		}
		if err := json.Unmarshal(object.ID, key); err != nil {
			return nil, nil, fmt.Errorf("%w: the key of slot %d: %w", errWrongContent, object.Slot, err)
		}
		row, err := t.checkContent(content)
		if err != nil {
			return nil, nil, err
		}
		rows = append(rows, row)
		scores = append(scores, object.Distance)
	}
	return rows, scores, nil
}

func newReadParameters(t table, operation *history.Operation, filter string) map[string]any {
	level := "Bounded"
	if operation.Strong {
		level = "Strong"
	}
	return map[string]any{
		"collectionName": t.name, "filter": filter, "outputFields": outputFields, "consistencyLevel": level,
	}
}

func (c *restClient) queryRows(ctx context.Context, t table, operation *history.Operation, filter string) error {
	parameters := newReadParameters(t, operation, filter)
	if operation.Kind == history.KindCount {
		parameters["outputFields"] = []string{countField}
		var counts []map[string]int64
		if err := c.callAction(ctx, operation, "query", parameters, &counts); err != nil {
			return err
		}
		if len(counts) != 1 {
			return fmt.Errorf("%w: count(*) has %d values", errWrongContent, len(counts))
		}
		operation.Count = counts[0][countField]
		return nil
	}
	parameters["limit"] = maxRESTLimit
	var objects []restRow
	err := c.callAction(ctx, operation, "query", parameters, &objects)
	if err != nil {
		return err
	}
	operation.Rows, _, err = t.decodeRESTRows(objects)
	return err
}

func (c *restClient) searchRows(
	ctx context.Context, t table, operation *history.Operation, filter string, query []float32,
) error {
	parameters := newReadParameters(t, operation, filter)
	parameters["data"], parameters["limit"] = [][]float32{query}, operation.Limit
	if t.hasFeatures {
		parameters["annsField"] = vectorField
	}
	var objects []restRow
	if err := c.callAction(ctx, operation, "search", parameters, &objects); err != nil {
		return err
	}
	rows, scores, err := t.decodeRESTRows(objects)
	if err != nil {
		return err
	}
	operation.Rows = rows
	return checkScores(query, rows, scores, getVector)
}
