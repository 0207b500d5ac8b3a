package milvusapi

import "strings"

// The settings that are accepted although they have no effect, because they cannot change a result.
// docs/guide/clients.md lists the same names. Any other setting is applied or refused.
var (
	ignoredProperties = makeNameSet(`mmap.enabled lazyload.enabled load_priority indexoffsetcache.enabled timezone
		warmup.scalarField warmup.scalarIndex warmup.vectorField warmup.vectorIndex`)
	ignoredFieldParameters = makeNameSet(`mmap.enabled mmap_enabled warmup field.skipLoad
		enable_analyzer analyzer_params multi_analyzer_params`)
	// ignoredTuningParameters is accepted in indexes and in reads, since applications pass one map to both.
	ignoredTuningParameters = makeNameSet(`index_type dim level hints mmap.enabled mmap_enabled warmup
		M efConstruction ef seed_ef nlist nprobe m nbits nrq sq_type with_raw_data reorder_k search_k n_trees
		refine refine_type refine_k refine_ratio rbq_bits rbq_bits_query rbq_query_bits max_empty_result_buckets
		max_degree search_list search_list_size beamwidth pq_code_budget_gb_ratio search_cache_budget_gb_ratio
		inline_pq rearrange pq_cache_size pq_read_page_cache_size pq_read_io_engine num_entry_points vectors_beamwidth
		graph_degree intermediate_graph_degree build_algo cache_dataset_on_device adapt_for_cpu
		itopk_size search_width team_size min_iterations max_iterations drop_ratio_build drop_ratio_search
		inverted_index_algo dim_max_score_ratio
		json_path json_cast_type bitmap_cardinality_limit indexoffsetcache.enabled min_gram max_gram`)
	ignoredReadParameters = makeNameSet(`limit search_iter_batch_size guarantee_timestamp cluster_id
		reduce_stop_for_best page_retain_order expr_use_json_stats
		group_size strict_group_size timezone time_fields analyzer_name`)
)

func makeNameSet(names string) map[string]bool {
	set := map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		set[name] = true
	}
	return set
}

// isUnset reports whether value is how an SDK sends a parameter that the application did not give.
func isUnset(value string) bool { return value == "" || value == "null" || value == "None" }

// isOff reports whether value is unset or false.
func isOff(value string) bool { return isUnset(value) || strings.EqualFold(value, "false") }

// checkReadParameter checks a search or query parameter that Segue does not apply.
func checkReadParameter(key, value string) error {
	if isOff(value) || ignoredReadParameters[key] || ignoredTuningParameters[key] {
		return nil
	}
	return newUnsupportedError("the parameter %.255q", key)
}

// checkIndexParameter checks a parameter of CreateIndex.
func checkIndexParameter(key, value string) error {
	// The Go client puts the name graph_degree in quotes.
	isApplied := key == "metric_type" || key == "params" || key == "bm25_k1" || key == "bm25_b"
	if isApplied || isOff(value) || ignoredTuningParameters[strings.Trim(key, `"`)] {
		return nil
	}
	return newUnsupportedError("the index parameter %.255q", key)
}

// checkFieldParameter checks a type parameter of a field.
func checkFieldParameter(key, value string) error {
	isApplied := key == "dim" || key == "max_length" || key == "max_capacity" || key == "enable_match"
	if isApplied || isOff(value) || ignoredFieldParameters[key] {
		return nil
	}
	return newUnsupportedError("the field parameter %.255q", key)
}
