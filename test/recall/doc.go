// Package recall measures the recall and the work of searches on query node replicas, for many shapes of rows.
package recall
