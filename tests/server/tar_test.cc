#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <clocale>
#include <map>
#include <numeric>
#include <string>

#include "server/batch_forwarding.h"
#include "server/tar/plain_tar.h"
#include "server/tar/tar_reader.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

using Files = std::map<std::string, std::string>;

class MemorySink final : public FileSink {
 public:
  Status BeginFile(std::string_view path, uint64_t /*size*/) override {
    content_ = &files[std::string(path)];
    return {};
  }
  Status Append(std::string_view bytes) override {
    *content_ += bytes;
    return {};
  }

  Files files;

 private:
  std::string* content_ = nullptr;
};

Result<Files> Extract(std::string_view bytes, size_t piece_bytes = 1 << 20) {
  MemorySink sink;
  const Status status = ReadTar(
      [&]() -> Result<std::string_view> {
        const std::string_view piece = bytes.substr(0, piece_bytes);
        bytes.remove_prefix(piece.size());
        return piece;
      },
      sink);
  return status.ok() ? Result<Files>(sink.files) : status;
}

std::vector<FileInfo> Describe(const Files& files) {
  std::vector<FileInfo> infos;
  for (const auto& [path, content] : files) {
    infos.push_back({path, content.size()});
  }
  return infos;
}

std::string WriteTar(const Files& files) {
  TarWriter writer;
  for (const auto& [path, content] : files) {
    EXPECT_TRUE(writer.BeginFile(path, content.size()).ok());
    EXPECT_TRUE(writer.Append(content).ok());
  }
  EXPECT_TRUE(writer.Finish().ok());
  return writer.TakeOutput();
}

// Returns an archive of one file in `format`. With `data_offset`, only that byte is stored.
std::string WriteForeignTar(const char* format, const std::string& path, const std::string& content,
                            std::optional<int64_t> data_offset = {}) {
  std::string output(1 << 20, '\0');
  size_t size = 0;
  archive* writer = archive_write_new();
  archive_write_set_format_by_name(writer, format);
  archive_write_set_bytes_per_block(writer, 0);
  archive_write_open_memory(writer, output.data(), output.size(), &size);
  archive_entry* entry = archive_entry_new();
  archive_entry_set_pathname(entry, path.c_str());
  archive_entry_set_mode(entry, AE_IFREG | 0644);
  archive_entry_set_size(entry, static_cast<int64_t>(content.size()));
  archive_entry_set_mtime(entry, 1, 1);  // A fraction forces an extended header in pax.
  if (data_offset) {
    archive_entry_sparse_add_entry(entry, *data_offset, 1);
  }
  EXPECT_GE(archive_write_header(writer, entry), ARCHIVE_WARN);
  archive_write_data(writer, content.data(), content.size());
  archive_entry_free(entry);
  archive_write_free(writer);
  return output.substr(0, size);
}

// Returns nullopt if the fast path leaves `archive` to libarchive.
std::optional<Files> ExtractPlain(std::string_view archive) {
  const std::unique_ptr<TarReader> reader = TryCreatePlainTarReader(archive);
  if (reader == nullptr) {
    return std::nullopt;
  }
  MemorySink sink;
  EXPECT_TRUE(ReadTar(*reader, sink).ok());
  return sink.files;
}

void RepairFirstChecksum(std::string& archive) {
  archive.replace(148, 8, 8, ' ');
  const std::string_view header = std::string_view(archive).substr(0, kTarBlockBytes);
  const unsigned sum = std::accumulate(header.begin(), header.end(), 0U,
                                       [](unsigned total, uint8_t byte) { return total + byte; });
  archive.replace(148, 7, fmt::format("{:06o}{}", sum, '\0'));
}

void ExpectAgreementWithLibarchive(std::string_view archive) {
  if (const std::optional<Files> files = ExtractPlain(archive)) {
    const Result<Files> expected = Extract(archive);
    ASSERT_TRUE(expected.ok()) << expected.status().message();
    EXPECT_EQ(*files, *expected);
  }
}

TEST(PlainTarTest, ReadsRegularFilesWithOneHeader) {
  const Files files = {
      {"a", ""}, {"données/列", "x"}, {std::string(100, 'p'), std::string(513, 'c')}};
  EXPECT_EQ(ExtractPlain(WriteTar(files)), files);
  EXPECT_EQ(ExtractPlain(WriteForeignTar("ustar", "a/b", "xyz")), (Files{{"a/b", "xyz"}}));
  EXPECT_EQ(ExtractPlain(WriteTar({})), *Extract(WriteTar({})));
}

TEST(PlainTarTest, LeavesOtherArchivesToLibarchive) {
  const std::string long_path = std::string(90, 'd') + "/" + std::string(90, 'f');
  for (const std::string& archive :
       {WriteTar({{long_path, "x"}}), WriteTar({{"./a", "x"}}), WriteTar({{"../a", "x"}}),
        WriteForeignTar("ustar", long_path, "x"), WriteForeignTar("pax", "a", "x"),
        WriteTar({{"a", "x"}}) + WriteTar({{"b", "y"}})}) {
    EXPECT_EQ(ExtractPlain(archive), std::nullopt);
  }
  const std::string archive = WriteTar({{"a", "x"}, {"b", "y"}});
  for (size_t size = 0; size < archive.size(); ++size) {
    EXPECT_EQ(ExtractPlain(archive.substr(0, size)), std::nullopt) << size;
  }
}

TEST(PlainTarTest, AgreesWithLibarchiveAfterAnyHeaderByteChanges) {
  for (const std::string& original :
       {WriteTar({{"ab", "xyz"}, {"c", "w"}}), WriteForeignTar("ustar", "ab", "xyz")}) {
    for (size_t offset = 0; offset < kTarBlockBytes; ++offset) {
      for (const char byte : std::string("0145789 /.-\\LSx\n\x80\xff") + '\0') {
        SCOPED_TRACE(fmt::format("offset {}, byte {:#x}", offset, static_cast<uint8_t>(byte)));
        std::string archive = original;
        archive[offset] = byte;
        ExpectAgreementWithLibarchive(archive);
        RepairFirstChecksum(archive);
        ExpectAgreementWithLibarchive(archive);
      }
    }
  }
}

TEST(TarTest, RoundTripsAnyPathLengthWithThePredictedSize) {
  Files files = {{"données/列", "x"}};
  for (const size_t size : {1, 99, 100, 101, 511, 512, 513, 1024}) {
    files[std::string(size, 'p')] = std::string(size - 1, 'c');
  }
  const std::string tar = WriteTar(files);
  EXPECT_EQ(tar.size(), GetTarSize(Describe(files)));
  for (const size_t piece_bytes : {1, 511, 4096}) {
    EXPECT_EQ(*Extract(tar, piece_bytes), files);
  }
}

TEST(TarTest, RejectsEveryTruncationBeforeTheEndMarker) {
  for (const std::string& tar :
       {WriteTar({{"a", std::string(1500, '\0')}, {"b", ""}, {std::string(200, 'c'), "x"}}),
        WriteForeignTar("pax", "a", "x")}) {
    for (size_t size = 0; size < tar.size() - kTarBlockBytes; ++size) {
      ASSERT_EQ(Extract(tar.substr(0, size)).code(), StatusCode::kInvalidArgument) << size;
    }
  }
}

TEST(TarTest, RejectsADamagedHeaderInsteadOfSkippingIt) {
  std::string tar = WriteTar({{"a", ""}, {"b", ""}, {"c", ""}});
  tar[kTarBlockBytes] = 'x';
  EXPECT_THAT(Extract(tar).status().message(), testing::HasSubstr("damaged"));
  tar.replace(kTarBlockBytes, kTarBlockBytes, kTarBlockBytes, '\0');
  EXPECT_THAT(Extract(tar).status().message(), testing::HasSubstr("data after"));
}

TEST(TarTest, KeepsPathBytesInEveryDialectAndLocale) {
  const std::string decomposed_path = "e\u0301";
  const locale_t utf8_locale = newlocale(LC_ALL_MASK, "C.UTF-8", nullptr);
  const locale_t previous_locale = uselocale(utf8_locale);
  for (const char* format : {"v7tar", "ustar", "gnutar", "pax"}) {
    EXPECT_EQ(*Extract(WriteForeignTar(format, "./" + decomposed_path, "x")),
              (Files{{decomposed_path, "x"}}));
  }
  uselocale(previous_locale);
  freelocale(utf8_locale);
}

TEST(TarTest, FillsTheGapsOfASparseFile) {
  std::string content(300'000, '\0');
  content[100'000] = 'x';
  const std::string tar = WriteForeignTar("pax", "f", content, 100'000);
  EXPECT_LT(tar.size(), 10'000);
  EXPECT_TRUE(*Extract(tar) == (Files{{"f", content}}));
}

TEST(TarTest, WriterRejectsAWrongSizeAndCanBeAbandoned) {
  TarWriter writer;
  ASSERT_TRUE(writer.BeginFile("f", uint64_t{5} << 40).ok());
  EXPECT_FALSE(writer.Finish().ok());
  TarWriter short_writer;
  ASSERT_TRUE(short_writer.BeginFile("f", 1).ok());
  EXPECT_FALSE(short_writer.Append("xx").ok());
}

TEST(ReadPlanTest, BatchesCoverEachFileOnceWithinTheSizeBound) {
  const Files files = {{"a", "1"},
                       {"b", ""},
                       {"c", std::string(2 * kReadBatchBytes + 1, 'c')},
                       {"d", std::string(kReadBatchBytes - 1, 'd')},
                       {"e", ""}};
  const std::vector<FileInfo> infos = Describe(files);
  MemorySink sink;
  std::vector<size_t> range_counts;
  for (ReadPlan plan(infos); !plan.IsDone();) {
    const ReadBatch batch = plan.TakeBatch();
    std::vector<std::string> contents;
    contents.reserve(batch.ranges.size());
    for (const FileRange& range : batch.ranges) {
      contents.push_back(files.at(range.path).substr(range.offset, range.length));
    }
    ASSERT_TRUE(ForwardBatch(batch, contents, sink).ok());
    range_counts.push_back(batch.ranges.size());
  }
  EXPECT_TRUE(sink.files == files);
  EXPECT_THAT(range_counts, testing::ElementsAre(2, 1, 1, 3));
}

}  // namespace
}  // namespace deed
