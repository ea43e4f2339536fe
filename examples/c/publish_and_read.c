// Creates a table, publishes a part under its schema, and reads the part through a view.
// Build: cc publish_and_read.c -ldeedstore
// Usage: a.out NAMESPACE, with DEED_POOL and the usual AWS variables set.
#include <deed/c_api.h>
#include <stdio.h>
#include <stdlib.h>

static void ExitOnError(struct DeedError* error) {
  if (error != NULL) {
    fprintf(stderr, "%s: %s\n", error->code, error->message);
    _Exit(1);  // The node's threads are running. A crash loses no committed part.
  }
}

// Returns a proven outcome. All tries have one operation id, so they take effect at most once.
static struct DeedOutcome* CommitMutations(struct DeedNode* node,
                                           const struct DeedMutation* mutations, size_t count) {
  struct DeedOperationId id;
  ExitOnError(deed_create_operation_id(node, mutations, count, &id));
  for (int try_index = 0; try_index < 3; ++try_index) {
    struct DeedOutcome* outcome;
    ExitOnError(deed_commit(node, mutations, count, id.text, 0, &outcome));
    if (outcome->kind != kDeedUnresolved) {
      return outcome;
    }
    deed_free(outcome);
  }
  fprintf(stderr, "operation %s is unresolved\n", id.text);
  _Exit(1);
}

static void CreateTableIfAbsent(struct DeedNode* node, const char* table) {
  const struct DeedAttribute schema = {"columns", "value", 5};
  const struct DeedProperties properties = {.attributes = {&schema, 1}};
  const struct DeedMutation creation = {
      .type = "set_properties", .namespace_name = table, .properties = &properties};
  deed_free(CommitMutations(node, &creation, 1));
}

static void PublishPart(struct DeedNode* node, const char* table) {
  struct DeedProperties* properties;
  ExitOnError(deed_get_properties(node, table, 0, &properties));
  struct DeedPartWriter* writer;
  struct DeedUpload* upload;
  ExitOnError(deed_create_part_writer(node, 0, &writer));
  ExitOnError(deed_begin_file(writer, "value.txt"));
  ExitOnError(deed_append(writer, "42", 2));
  ExitOnError(deed_finish_part(writer, &upload));
  const struct DeedMutation mutations[] = {
      {.type = "require_properties", .namespace_name = table, .if_version = properties->version},
      {.type = "put", .namespace_name = table, .name = "all_1_1_0", .upload = upload}};
  struct DeedOutcome* outcome = CommitMutations(node, mutations, 2);
  puts(outcome->kind == kDeedCommitted ? "committed" : outcome->reason);
  deed_free(outcome);
  deed_free(upload);
  deed_free(writer);
  deed_free(properties);
}

static void PrintPart(struct DeedNode* node, const char* table, const struct DeedPartInfo* info) {
  struct DeedPart* part;
  ExitOnError(deed_resolve(node, table, info->name, info->version, 0, &part));
  for (size_t index = 0; index < part->file_count; ++index) {
    char bytes[80];
    size_t size = sizeof(bytes);
    ExitOnError(deed_read(node, part, part->files[index].path, 0, 0, bytes, &size));
    printf("%s/%s: %.*s\n", info->name, part->files[index].path, (int)size, bytes);
  }
  deed_free(part);
}

static void PrintTable(struct DeedNode* node, const char* table) {
  struct DeedView* view;
  ExitOnError(deed_open_view(node, table, 0, 0, &view));
  struct DeedListOptions options = {.revision = view->revision};
  struct DeedPartPage* page = NULL;
  do {
    struct DeedPartPage* previous_page = page;
    ExitOnError(deed_list_parts(node, table, &options, 0, &page));
    deed_free(previous_page);
    for (size_t index = 0; index < page->part_count; ++index) {
      PrintPart(node, table, &page->parts[index]);
    }
    options = (struct DeedListOptions){.page_token = page->next_page_token};
  } while (options.page_token != NULL);
  deed_free(page);
  ExitOnError(deed_release_view(node, table, view->id, 0));
  deed_free(view);
}

int main(int argc, char** argv) {
  if (argc != 2) {
    fputs("usage: publish_and_read NAMESPACE\n", stderr);
    return 2;
  }
  const struct DeedNodeOptions options = {.mode = "transient", .server_id = "c-example"};
  struct DeedNode* node;
  ExitOnError(deed_open_node(&options, &node));
  CreateTableIfAbsent(node, argv[1]);
  PublishPart(node, argv[1]);
  PrintTable(node, argv[1]);
  deed_free(node);
  return 0;
}
