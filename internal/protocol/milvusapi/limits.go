package milvusapi

import "github.com/segue-db/segue/internal/model/schema"

// The limits of a request. docs/guide/clients.md lists them.
const (
	// MaxRequestBytes bounds an encoded request.
	MaxRequestBytes = 64 << 20
	// MaxResponseBytes bounds an encoded response.
	MaxResponseBytes = 256 << 20
	// MaxResultBytes bounds the column data of a query or a search.
	MaxResultBytes = 100 << 20

	maxNameBytes        = 255
	maxFieldCount       = schema.MaxFieldCount
	maxVectorFieldCount = 10
	maxShardCount       = 256
	maxDimension        = 32768
	maxStringBytes      = 65535
	maxArrayCapacity    = 4096
	maxAttributeBytes   = 16 << 10
	maxOutputFieldCount = 1024
	// maxJSONParameterBytes bounds the JSON text of a parameter, which is decoded without a reservation.
	maxJSONParameterBytes = 64 << 10
	// maxWindowRows bounds offset + limit.
	maxWindowRows = 16384
	// MaxQueryCount bounds the query vectors of a search.
	MaxQueryCount = 16384
	// maxSubSearchCount bounds the searches of a hybrid search.
	maxSubSearchCount = 1024
	// maxHybridExpansionBytes bounds the parsed filters and sparse queries of those searches, whose other limits apply
	// to each.
	maxHybridExpansionBytes = 256 << 20
	// maxResultRows bounds the hits of a search, and the rows of a query without a limit.
	maxResultRows = 1 << 20
	// MaxWriteRows bounds the rows of an insert or an upsert.
	MaxWriteRows = 1 << 20
	// maxWriteBytes bounds the decoded columns of a write, which nulls and defaults can make much
	// larger than the request.
	maxWriteBytes = 128 << 20
	// These bound the keys that a delete by filter reads and deletes in one step.
	deletePageRows     = 100_000
	maxDeletePageBytes = 64 << 20
)
