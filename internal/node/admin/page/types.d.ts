// The JSON of the admin port, as far as the page reads it. The Go types are in the parent directory.

export interface Traffic {
  publishes_per_second: number;
  refusals_per_second: number;
  deliveries_per_second: number;
  connection_count: number;
  subscription_count: number;
  lagging_count: number;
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
  version?: string;
  admin_address: string;
  state: string;
  error?: string;
  save?: { age_ms: number; failing: boolean };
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

export interface Health {
  health: string;
  problems: string[];
  problem_details: { reason: string; severity: string }[];
}

export interface Overview extends Health {
  shard_count: number;
  under_replicated_shard_count: number;
  unavailable_shard_count: number;
  total: Traffic;
  acknowledgment_latency: Latency;
  delivery_latency: Latency;
  published_topics: Load[];
  delivered_topics: Load[];
  publishers: Load[];
  lagging_clients: Client[];
  nodes: NodeOverview[];
  events?: { time: string; severity?: string; text: string }[];
}

export interface Subscription {
  filter: string;
  group?: string;
  lag_ms: number;
  pending_count: number;
  estimated?: boolean;
}

export interface Connection {
  gateway: string;
  subject: string;
  name: string;
  address: string;
  protocol: string;
}

export interface Client extends Connection {
  connected_s: number;
  publishes_per_second: number;
  deliveries_per_second: number;
  memory_bytes: number;
  lag_ms: number;
  subscriptions?: Subscription[];
}

export interface ClientList {
  connection_count: number;
  clients?: Client[];
  members?: { group: string; filter: string; member: string; gateway: string; acknowledged_count: number; lag_ms: number }[];
  disconnections?: (Connection & { time: string; cause: string })[];
  sessions?: { client_id: string; offline: boolean; filters: string[] }[];
  unanswered_gateways?: string[];
}

export interface Consumer {
  type: string;
  id: string;
  name: string;
  filter: string;
  pending_count: number;
  lag_ms: number;
  window_ratio: number;
  dead_letter_count: number;
}

export interface ConsumerList {
  consumers: Consumer[] | null;
  missing_shard_count: number;
}

export interface DeadLetter {
  topic: string;
  position: string;
  reason: string;
  attempts: number;
  given_up_at: string;
}

export interface DeadLetterPage {
  dead_letters: DeadLetter[];
  next?: object;
}

export interface UsageRow {
  name: string;
  bytes: number;
}

export interface Usage {
  shard_count: number;
  sampled_shard_count: number;
  prefixes: UsageRow[];
  principals: UsageRow[];
}

export interface SettingList {
  settings: { name: string; value: string; nodes: string[] }[];
  node_count: number;
  missing_node_count: number;
}

export interface StoredMessage {
  position: string;
  timestamp: string;
  payload?: string;
  payload_base64?: string;
  payload_bytes: number;
  possibly_stale?: boolean;
}

export interface TopicReport {
  shard: number;
  shard_key?: string;
  available: boolean;
  leader: string;
  replicas: string[];
  in_sync: string[];
  stored: {
    message_count: number;
    byte_count: number;
    last_published_at?: string;
    subjects: Load[];
    messages: StoredMessage[];
    retained?: StoredMessage;
  } | null;
  rate: Load;
  refusals: Load[] | null;
  consumers: Consumer[] | null;
  publishers: Load[];
  subscriber_count: number;
  subscribers: Client[];
  omissions: string[];
}
