// Package rest serves the Milvus REST v2 protocol. It converts each request to the message of a
// milvusapi.Server method, so both transports share their validation and their results.
package rest

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/tidwall/gjson"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/protocol/access"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/security"
)

const (
	pathPrefix = "/v2/vectordb/"
	// memoryPerBodyByte covers the text, the decoded vectors (4 bytes for at least 2) and their log records.
	memoryPerBodyByte = 3
	// memoryPerParameterByte covers encoding/json, which can make a 24-byte value of 2 bytes.
	memoryPerParameterByte = 24
	// listCopyCount covers the two arrays of a slice that grows, and the messages that its elements become.
	listCopyCount = 3
	// maxPooledBytes bounds a buffer that is kept for later requests.
	maxPooledBytes  = 1 << 20
	responseTimeout = 5 * time.Minute
)

var (
	errUnauthenticated = errors.New("unauthenticated")
	errTooLarge        = fmt.Errorf(
		"%w: the request exceeds the limit of %d bytes",
		milvusapi.ErrInvalid,
		milvusapi.MaxRequestBytes,
	)
	errUnknownPath = fmt.Errorf("%w: the call", milvusapi.ErrUnsupported)
)

func newInvalidError(message string, arguments ...any) error {
	return milvusapi.NewError(milvusapi.ErrInvalid, message, arguments...)
}

// Handler is the http.Handler of the public port.
type Handler struct {
	server      *milvusapi.Server
	budget      *milvusapi.MemoryBudget
	guard       *access.Guard
	endpoints   map[string]endpoint
	crossOrigin http.CrossOriginProtection
	buffers     sync.Pool
}

// NewHandler returns a Handler. guard, which may be nil, checks the Authorization header before the body is read.
func NewHandler(
	server *milvusapi.Server,
	budget *milvusapi.MemoryBudget,
	guard *access.Guard,
) *Handler {
	return &Handler{
		server: server, budget: budget, guard: guard, endpoints: listEndpoints(),
		buffers: sync.Pool{New: func() any { return new([]byte) }},
	}
}

// call is one request.
type call struct {
	server      *milvusapi.Server
	budget      *milvusapi.MemoryBudget
	reservation milvusapi.Reservation
	// parameters is the body without the members "data" and "dbName".
	parameters []byte
	// databaseName is the member "dbName".
	databaseName string
	// data is the unvalidated text of the member "data", or nil.
	data []byte
	// writeResultBytes is the size of the result of an insert or an upsert.
	writeResultBytes int
}

type endpoint struct {
	// method is the gRPC method whose privilege the call needs.
	method string
	// parameterType is the struct into which handle decodes the parameters.
	parameterType reflect.Type
	handle        func(context.Context, *call) (memberWriter, error)
}

// dataReader marks the parameters of the calls that have the member "data".
type dataReader interface{ acceptData() }

// bindParameters returns an endpoint that refuses a member which Parameters does not declare, unless it is empty.
func bindParameters[Parameters any](
	method string, handle func(*call, context.Context, *Parameters) (memberWriter, error),
) endpoint {
	parameterType := reflect.TypeFor[Parameters]()
	nameFields, hasList := listNameFields(method, parameterType), hasStructList(parameterType)
	return endpoint{method, parameterType, func(ctx context.Context, c *call) (memberWriter, error) {
		parameters := new(Parameters)
		if _, readsData := any(parameters).(dataReader); c.data != nil && !readsData {
			return nil, milvusapi.NewError(milvusapi.ErrUnsupported, `the parameter "data"`)
		}
		if hasList {
			listBytes := countStructListBytes(gjson.ParseBytes(c.parameters), parameterType)
			if err := c.reservation.Grow(listCopyCount * listBytes); err != nil {
				return nil, err
			}
		}
		if err := json.Unmarshal(c.parameters, parameters); err != nil {
			return nil, fmt.Errorf("%w: %.512s", milvusapi.ErrMalformed, err.Error())
		}
		if err := checkKnownMembers(gjson.ParseBytes(c.parameters), parameterType); err != nil {
			return nil, err
		}
		if err := c.qualifyNames(ctx, parameters, nameFields); err != nil {
			return nil, err
		}
		return handle(c, ctx, parameters)
	}}
}

func (h *Handler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	c := &call{server: h.server, budget: h.budget, reservation: h.budget.NewReservation()}
	defer c.reservation.Release()
	writeMembers, err := h.executeCall(c, writer, request)
	// A client that reads slowly does not keep the memory of its request from others.
	c.parameters, c.data = nil, nil
	c.reservation.ReleaseRequest(c.writeResultBytes)

	buffer := h.buffers.Get().(*[]byte)
	output := &encoder{
		output:      writer,
		text:        (*buffer)[:0],
		quotesInt64: strings.EqualFold(request.Header.Get("Accept-Type-Allow-Int64"), "false"),
	}
	output.isNodeClient = request.Header.Get("ContentType") != "" && request.Header.Get("Accept-Type-Allow-Int64") != ""
	writer.Header().Set("Content-Type", "application/json; charset=utf-8")
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(responseTimeout))
	if err != nil {
		httpStatus, code := classifyError(err)
		writer.WriteHeader(httpStatus)
		output.writeRaw(`{"code":` + strconv.Itoa(code) + `,"message":`)
		output.writeString(strings.ToValidUTF8(err.Error(), "?"))
	} else {
		output.writeRaw(`{"code":0`)
		writeMembers(output)
	}
	output.writeRaw("}")
	// This has no effect after a first part was sent. Otherwise it saves the chunked encoding.
	writer.Header().Set("Content-Length", strconv.Itoa(len(output.text)))
	output.flushText()
	if *buffer = output.text; cap(*buffer) <= maxPooledBytes {
		h.buffers.Put(buffer)
	}
}

// classifyError follows Milvus, which reports most errors with HTTP status 200. An error that is safe to
// retry has 503, and an unknown outcome has no status that HTTP clients retry.
func classifyError(err error) (httpStatus, code int) {
	code = int(milvusapi.GetErrorCodes(err).Code)
	switch {
	case errors.Is(err, errUnauthenticated) || errors.Is(err, security.ErrUnauthenticated):
		return http.StatusUnauthorized, 1800
	case errors.Is(err, access.ErrDenied):
		return http.StatusForbidden, code
	case errors.Is(err, milvusapi.ErrMalformed):
		return http.StatusOK, 1801
	case errors.Is(err, errUnknownPath):
		return http.StatusNotFound, code
	case errors.Is(err, errTooLarge):
		return http.StatusRequestEntityTooLarge, code
	case errors.Is(err, milvusapi.ErrChangeUnconfirmed):
		return classifyError(milvusapi.ErrOutcomeUnknown)
	case errors.Is(err, milvusapi.ErrUnavailable) || errors.Is(err, access.ErrUnavailable):
		return http.StatusServiceUnavailable, code
	}
	return http.StatusOK, code
}

func (h *Handler) executeCall(c *call, writer http.ResponseWriter, request *http.Request) (memberWriter, error) {
	// The deadline precedes every refusal, because net/http discards an unread body before it sends the response.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(milvusapi.BodyTimeout))
	// This keeps a web page from calling an unauthenticated proxy on its visitor's loopback.
	if err := h.crossOrigin.Check(request); err != nil {
		return nil, fmt.Errorf("%w: %w", errUnauthenticated, err)
	}
	name, hasPrefix := strings.CutPrefix(request.URL.Path, pathPrefix)
	target, isKnown := h.endpoints[name]
	// An unknown path needs what every client may do.
	ctx, err := milvusapi.AuthorizeMethod(
		forwardHeaders(request), h.guard, request.Header.Get("Authorization"), cmp.Or(target.method, "Connect"))
	if err != nil {
		return nil, err
	}
	if !hasPrefix || !isKnown || request.Method != http.MethodPost {
		return nil, fmt.Errorf("%w %.16s %.255s", errUnknownPath, request.Method, request.URL.Path)
	}
	// The member "dbName" overrides this header, which allows a refusal before the body is read.
	headerDatabase := catalog.ParseDatabaseName(request.Header.Get("Db-Name"))
	if headerDatabase != "" {
		if _, err := h.server.SelectDatabase(ctx, target.method, headerDatabase); err != nil {
			return nil, err
		}
	}
	ctx = milvusapi.WithReservation(ctx, &c.reservation)
	if text := request.Header.Get("Request-Timeout"); text != "" {
		seconds, err := strconv.ParseFloat(text, 64)
		if err != nil || !(seconds > 0 && seconds <= 1e6) {
			return nil, newInvalidError("Request-Timeout is %.64q, expected seconds in (0, 1000000]", text)
		}
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Duration(seconds*float64(time.Second)))
		defer cancel()
	}
	body, err := readBody(request, &c.reservation)
	if err != nil {
		return nil, err
	}
	_ = controller.SetReadDeadline(time.Time{})
	if err := c.splitBody(body); err != nil {
		return nil, err
	}
	ctx, err = h.server.SelectDatabase(ctx, target.method, cmp.Or(c.databaseName, headerDatabase))
	if err != nil {
		return nil, err
	}
	writeMembers, err := target.handle(ctx, c)
	return writeMembers, explainInterruption(ctx, target.method, err)
}

// forwardHeaders returns the context of request, with the headers that identify a write as its gRPC metadata.
func forwardHeaders(request *http.Request) context.Context {
	headers := metadata.MD{}
	headers.Set("idempotency-key", request.Header.Values("Idempotency-Key")...)
	headers.Set("client-request-id", request.Header.Values("Client-Request-Id")...)
	return metadata.NewIncomingContext(request.Context(), headers)
}

// readBody reserves memory before it allocates it: at once for a declared length, and otherwise by doubling.
func readBody(request *http.Request, reservation *milvusapi.Reservation) ([]byte, error) {
	if request.ContentLength > milvusapi.MaxRequestBytes {
		return nil, errTooLarge
	}
	var body []byte
	// The last byte of the capacity is only there to observe the end of the body.
	capacity := int(request.ContentLength) + 1
	if request.ContentLength < 0 {
		capacity = 16 << 10
	}
	for ; len(body) <= milvusapi.MaxRequestBytes; capacity = min(2*capacity, milvusapi.MaxRequestBytes+1) {
		if err := reservation.Grow(memoryPerBodyByte * (capacity - len(body))); err != nil {
			return nil, err
		}
		body = append(make([]byte, 0, capacity), body...)
		for len(body) < capacity {
			byteCount, err := request.Body.Read(body[len(body):capacity])
			if body = body[:len(body)+byteCount]; errors.Is(err, io.EOF) && len(body) <= milvusapi.MaxRequestBytes {
				return body, nil
			} else if err != nil && !errors.Is(err, io.EOF) {
				return nil, milvusapi.NewError(milvusapi.ErrUnavailable, "read the request: %v", err)
			}
		}
	}
	return nil, errTooLarge
}

// splitBody separates the member "data", which can be large, from the parameters.
func (c *call) splitBody(body []byte) error {
	input := scanner{text: body}
	c.parameters = append(make([]byte, 0, 256), '{')
	if len(body) == 0 {
		input.text = []byte("{}")
	}
	err := input.readObject(func(key []byte, keyPosition int) (err error) {
		switch string(key) {
		case "data":
			if c.data != nil {
				return newInvalidError("the request has data twice")
			}
			c.data, err = input.skipValue()
			return err
		case "dbName":
			if input.consumeLiteral("null") {
				return nil
			}
			name, err := input.readString()
			c.databaseName = string(name)
			return err
		}
		if _, err = input.skipValue(); err != nil {
			return err
		}
		if len(c.parameters) > 1 {
			c.parameters = append(c.parameters, ',')
		}
		c.parameters = append(c.parameters, body[keyPosition:input.position]...)
		return nil
	})
	if c.parameters = append(c.parameters, '}'); err != nil {
		return err
	}
	if err := input.checkEnd(); err != nil {
		return err
	}
	if err := c.reservation.Grow(memoryPerParameterByte * len(c.parameters)); err != nil {
		return err
	}
	if err := jsonvalue.Check(c.parameters); err != nil {
		return fmt.Errorf("%w: %w", milvusapi.ErrMalformed, err)
	}
	return nil
}

type object = map[string]any

// returnData returns the response of a call whose result is small.
func returnData(data any, err error) (memberWriter, error) {
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(data)
	return func(e *encoder) {
		e.writeKey("data")
		e.text = append(e.text, text...)
	}, err
}

// returnEmpty returns the response of a call without a result.
func returnEmpty(_ any, err error) (memberWriter, error) { return returnData(object{}, err) }

// returnNames returns a list that is never null.
func returnNames(names []string, err error) (memberWriter, error) {
	return returnData(append([]string{}, names...), err)
}

func listEndpoints() map[string]endpoint {
	return map[string]endpoint{
		"entities/search": bindParameters("Search", (*call).searchRows),
		"entities/query":  bindParameters("Query", (*call).queryRows),
		"entities/get":    bindParameters("Query", (*call).getRows),
		"entities/insert": bindParameters("Insert", (*call).insertRows),
		"entities/upsert": bindParameters("Upsert", (*call).upsertRows),
		"entities/delete": bindParameters("Delete", (*call).deleteRows),

		"entities/hybrid_search":   bindParameters("HybridSearch", (*call).searchHybrid),
		"entities/advanced_search": bindParameters("HybridSearch", (*call).searchHybrid),

		"collections/create":               bindParameters("CreateCollection", (*call).createCollection),
		"collections/list":                 bindParameters("ShowCollections", (*call).listCollections),
		"collections/has":                  bindParameters("HasCollection", (*call).hasCollection),
		"collections/describe":             bindParameters("DescribeCollection", (*call).describeCollection),
		"collections/drop":                 bindParameters("DropCollection", (*call).dropCollection),
		"collections/rename":               bindParameters("RenameCollection", (*call).renameCollection),
		"collections/alter_properties":     bindParameters("AlterCollection", (*call).alterProperties),
		"collections/drop_properties":      bindParameters("AlterCollection", (*call).dropProperties),
		"collections/load":                 bindParameters("LoadCollection", (*call).loadCollection),
		"collections/refresh_load":         bindParameters("LoadCollection", (*call).loadCollection),
		"collections/release":              bindParameters("ReleaseCollection", (*call).releaseCollection),
		"collections/get_load_state":       bindParameters("GetLoadState", (*call).getLoadState),
		"collections/get_stats":            bindParameters("GetCollectionStatistics", (*call).getStatistics),
		"collections/flush":                bindParameters("Flush", (*call).flushCollection),
		"collections/compact":              bindParameters("ManualCompaction", (*call).compactCollection),
		"collections/get_compaction_state": bindParameters("GetCompactionState", (*call).getCompactionState),

		"indexes/create":   bindParameters("CreateIndex", (*call).createIndexes),
		"indexes/list":     bindParameters("DescribeIndex", (*call).listIndexes),
		"indexes/describe": bindParameters("DescribeIndex", (*call).describeIndex),
		"indexes/drop":     bindParameters("DropIndex", (*call).dropIndex),

		"aliases/create":   bindParameters("CreateAlias", (*call).createAlias),
		"aliases/alter":    bindParameters("AlterAlias", (*call).alterAlias),
		"aliases/drop":     bindParameters("DropAlias", (*call).dropAlias),
		"aliases/describe": bindParameters("DescribeAlias", (*call).describeAlias),
		"aliases/list":     bindParameters("ListAliases", (*call).listAliases),

		"collections/fields/add": bindParameters("AddCollectionField", (*call).addField),

		"partitions/create":    bindParameters("CreatePartition", (*call).createPartition),
		"partitions/drop":      bindParameters("DropPartition", (*call).dropPartition),
		"partitions/load":      bindParameters("LoadPartitions", (*call).loadPartitions),
		"partitions/release":   bindParameters("ReleasePartitions", (*call).releasePartitions),
		"partitions/get_stats": bindParameters("GetPartitionStatistics", (*call).getPartitionStatistics),
		"partitions/list":      bindParameters("ShowPartitions", (*call).listPartitions),
		"partitions/has":       bindParameters("HasPartition", (*call).hasPartition),

		"databases/list":             bindParameters("ListDatabases", (*call).listDatabases),
		"databases/describe":         bindParameters("DescribeDatabase", (*call).describeDatabase),
		"databases/create":           bindParameters("CreateDatabase", (*call).createDatabase),
		"databases/drop":             bindParameters("DropDatabase", (*call).dropDatabase),
		"databases/alter":            bindParameters("AlterDatabase", (*call).alterDatabase),
		"databases/alter_properties": bindParameters("AlterDatabase", (*call).alterDatabase),
		"databases/drop_properties":  bindParameters("AlterDatabase", (*call).dropDatabaseProperties),

		"users/create":          bindParameters("CreateCredential", (*call).createUser),
		"users/update_password": bindParameters("UpdateCredential", (*call).updatePassword),
		"users/drop":            bindParameters("DeleteCredential", (*call).dropUser),
		"users/list":            bindParameters("ListCredUsers", (*call).listUsers),
		"users/describe":        bindParameters("SelectUser", (*call).describeUser),
		"users/grant_role":      bindMembership(milvuspb.OperateUserRoleType_AddUserToRole),
		"users/revoke_role":     bindMembership(milvuspb.OperateUserRoleType_RemoveUserFromRole),

		"roles/create":              bindParameters("CreateRole", (*call).createRole),
		"roles/drop":                bindParameters("DropRole", (*call).dropRole),
		"roles/list":                bindParameters("SelectRole", (*call).listRoles),
		"roles/describe":            bindParameters("SelectGrant", (*call).describeRole),
		"roles/grant_privilege":     bindObjectGrant(milvuspb.OperatePrivilegeType_Grant),
		"roles/revoke_privilege":    bindObjectGrant(milvuspb.OperatePrivilegeType_Revoke),
		"roles/grant_privilege_v2":  bindGrant(milvuspb.OperatePrivilegeType_Grant),
		"roles/revoke_privilege_v2": bindGrant(milvuspb.OperatePrivilegeType_Revoke),
	}
}
