// The JSON of /v1/overview. The Go types are in ../overview.go.

export interface Traffic {
  publishes_per_second: number;
  refusals_per_second: number;
  deliveries_per_second: number;
  connection_count: number;
  subscription_count: number;
  leader_count: number;
  memory_bytes: number;
  memory_limit_bytes: number;
  cpu_cores: number;
}

export interface NodeOverview extends Traffic {
  name: string;
  roles: string[];
  machine: string;
  zone: string;
  state: string;
  error?: string;
}

export interface Load {
  name: string;
  message_count: number;
  byte_count: number;
}

export interface Latency {
  p50_ms: number;
  p99_ms: number;
}

export interface Overview {
  healthy: boolean;
  problems: string[] | null;
  shard_count: number;
  under_replicated_shard_count: number;
  unavailable_shard_count: number;
  total: Traffic;
  acknowledgment_latency: Latency;
  delivery_latency: Latency;
  published_topics: Load[];
  delivered_topics: Load[];
  publishers: Load[];
  nodes: NodeOverview[];
}
