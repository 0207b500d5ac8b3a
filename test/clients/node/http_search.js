// Prints the keys that the SDK's HttpClient returns for each vector of a range search.
// The arguments are the endpoint, and the request as JSON.
import { HttpClient } from "@zilliz/milvus2-sdk-node";

new HttpClient({ endpoint: process.argv[2] }).search(JSON.parse(process.argv[3])).then((response) => {
  console.log(JSON.stringify(response.data.map((hits) => hits.map((hit) => Number(hit.id)))));
});
