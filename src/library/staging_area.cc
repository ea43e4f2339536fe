#include "library/staging_area.h"

#include <utility>

#include "library/node_thread.h"

namespace deed {

std::shared_ptr<Transfer> Transfer::Create(const std::shared_ptr<StagingArea>& area) {
  const auto destroy_on_loop = [area](Transfer* transfer) {
    area->Post([owner = std::unique_ptr<Transfer>(transfer)] {});
  };
  return {new Transfer(area), destroy_on_loop};
}

Transfer::~Transfer() {
  if (session_) {
    area_->active_transfers_.erase(this);
  }
}

void Transfer::AddObject(UnhashedObject object, BufferReservation reservation) {
  auto on_done = [this, reservation = std::move(reservation)](const Status& status) {
    if (!status.ok()) {
      const std::scoped_lock lock(error_mutex_);
      error_ = status;
    }
  };
  PostToSession(
      [object = std::move(object), on_done = std::move(on_done)](UploadSession& session) mutable {
        session.AddObject(std::move(object), std::move(on_done));
      });
}

void Transfer::SetPart(FinishedPart part) {
  PostToSession([part = std::move(part)](UploadSession& session) mutable {
    session.SetPart(std::move(part));
  });
}

Status Transfer::GetError() const {
  const std::scoped_lock lock(error_mutex_);
  return error_;
}

UploadSession& Transfer::GetSession() {
  if (!session_) {
    session_.emplace(*area_->uploader_);
    area_->active_transfers_.insert(this);
    if (area_->is_closed()) {
      session_->Fail(MakeClosedError());
    }
  }
  return *session_;
}

void Transfer::PostToSession(std::move_only_function<void(UploadSession&)> function) {
  area_->Post([self = shared_from_this(), function = std::move(function)]() mutable {
    if (!self->area_->is_closed()) {
      function(self->GetSession());
    }
  });
}

StagingArea::StagingArea(EventLoop& loop, Uploader& uploader, const EncoderOptions& encoder_options,
                         uint64_t buffer_limit_bytes)
    : encoder_options_(encoder_options),
      budget_(std::make_shared<BufferBudget>(buffer_limit_bytes)),
      loop_(&loop),
      uploader_(&uploader) {}

void StagingArea::Close() {
  is_closed_ = true;
  budget_->Close();
  for (Transfer* transfer : active_transfers_) {
    transfer->GetSession().Fail(MakeClosedError());
  }
}

void StagingArea::Detach() {
  for (Transfer* transfer : std::exchange(active_transfers_, {})) {
    transfer->session_.reset();
  }
  uploader_ = nullptr;
  const std::scoped_lock lock(loop_mutex_);
  loop_ = nullptr;
}

void StagingArea::Post(std::move_only_function<void()> function) {
  const std::scoped_lock lock(loop_mutex_);
  if (loop_ != nullptr) {
    loop_->Post(std::move(function));
  }
}

}  // namespace deed
