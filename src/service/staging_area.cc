#include "service/staging_area.h"

namespace deed {

std::shared_ptr<Transfer> Transfer::Create(const std::shared_ptr<StagingArea>& area) {
  return MakeSharedOnRuntime<Transfer>(area->handle_, area);
}

void Transfer::AddObject(UnhashedObject object, MemoryReservation reservation) {
  auto on_done = [this, reservation = std::move(reservation)](const Status& status) {
    if (!status.ok() && !has_error_) {
      error_ = status;
      has_error_ = true;
    }
  };
  DispatchToSession(
      [object = std::move(object), on_done = std::move(on_done)](UploadSession& session) mutable {
        session.AddObject(std::move(object), std::move(on_done));
      });
}

void Transfer::SetPart(FinishedPart part) {
  DispatchToSession([part = std::move(part)](UploadSession& session) mutable {
    session.SetPart(std::move(part));
  });
}

UploadSession& Transfer::GetSession() {
  if (!session_) {
    session_.emplace(*area_->uploader_);
    area_->active_transfers_.push_back(*this);
    if (area_->is_closed_) {
      session_->Fail(MakeClosedError());
    }
  }
  return *session_;
}

void Transfer::DispatchToSession(std::move_only_function<void(UploadSession&)> function) {
  area_->handle_->Dispatch([self = shared_from_this(), function = std::move(function)]() mutable {
    if (!self->area_->is_closed_) {
      function(self->GetSession());
    }
  });
}

Status StagingArea::CheckIsOpen() const {
  if (handle_->IsInherited()) {
    return MakeInheritedError();
  }
  return is_closed_ ? MakeClosedError() : Status();
}

void StagingArea::Close() {
  is_closed_ = true;
  for (Transfer& transfer : active_transfers_) {
    transfer.GetSession().Fail(MakeClosedError());
  }
}

void StagingArea::Detach() {
  is_closed_ = true;
  active_transfers_.clear_and_dispose([](Transfer* transfer) { transfer->session_.reset(); });
  uploader_ = nullptr;
}

}  // namespace deed
